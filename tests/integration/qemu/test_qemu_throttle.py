"""The capability auto-converge starts a timer in QEMU 10, after which the emulator can lose writes to RAM."""

from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program


def may_throttle(monitor):
    capabilities = monitor.execute_command("query-migrate-capabilities")
    return {"capability": "auto-converge", "state": True} in capabilities


def test_an_emulated_guest_is_throttled_only_after_a_copy_has_diverged(make_cluster, tmp_path):
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", 10),
                                 accelerator="tcg")
    guest = QemuGuest(cluster, rewrite_memory_mib=16)

    def read_capability_of_next_copy():
        migration_id, source = guest.start_limited_migration("host-0", "host-1")
        is_enabled = may_throttle(source)
        cluster.run_json("migration", "cancel", migration_id)
        guest.wait_for_outcome(migration_id, "cancelled")
        return is_enabled

    assert not read_capability_of_next_copy()
    migration_id = guest.start_migration("host-1", "--bandwidth", "256KiB", pause_deadline="1s")
    assert "only the next attempt throttles" in guest.wait_for_outcome(migration_id, "refused")["reason"]
    assert read_capability_of_next_copy()
    assert not read_capability_of_next_copy()
