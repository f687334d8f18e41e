"""A migration interrupts only the requests of the guest's QEMU, which repeats them."""

import concurrent.futures
import random
import threading

from harness.nbd_client import MIB, connect_beside_qemu
from harness.qemu import QemuGuest, start_qemu_cluster


def test_another_client_gets_no_error_from_the_stops_of_a_guest(make_cluster):
    guest = QemuGuest(start_qemu_cluster(make_cluster()))
    process = guest.find_process("host-0")
    has_ended = threading.Event()

    def write_and_verify(offset):
        export = connect_beside_qemu(process)
        round_count = 0
        while not has_ended.is_set():
            contents = random.randbytes(128 << 10)
            export.pwrite(contents, offset)
            assert export.pread(len(contents), offset) == contents
            round_count += 1
        return round_count

    with concurrent.futures.ThreadPoolExecutor() as executor:
        clients = [executor.submit(write_and_verify, index * MIB) for index in range(2)]
        try:
            for _ in range(3):
                migration_id = guest.hold_migration("host-1", "commit", "5m")
                guest.cluster.run_json("migration", "cancel", migration_id)
                guest.wait_for_outcome(migration_id, "cancelled")
            guest.assert_runs_only_on("host-0")
        finally:
            has_ended.set()
        assert all(client.result() > 0 for client in clients)
