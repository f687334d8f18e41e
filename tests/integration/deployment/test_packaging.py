import re

from harness.programs import BUILD_DIRECTORY, run_program
from harness.verified_load import run_verified_load


def test_the_unpacked_package_drains_a_host(make_cluster, scratch_directory, tmp_path):
    run_program("cpack", "-G", "DEB", "--config", BUILD_DIRECTORY / "CPackConfig.cmake",
                "-B", scratch_directory)
    [package] = scratch_directory.glob("handoff_*.deb")
    dependencies = run_program("dpkg-deb", "--field", package, "Depends").stdout
    assert all(name in dependencies for name in ["adduser", "libgrpc", "librocksdb", "libssl", "liburing"])
    assert "-dev" not in dependencies
    run_program("dpkg-deb", "--extract", package, tmp_path / "root")
    assert "Upgrade steps" in (tmp_path / "root/usr/share/doc/handoff/CHANGELOG.md").read_text()

    # Only the second package makes the daemon run as root.
    drop_in = tmp_path / "root/usr/lib/systemd/system/handoff-host.service.d/libvirt.conf"
    assert not drop_in.exists() and not (tmp_path / "root/etc").exists()
    run_program("dpkg-deb", "--extract", *scratch_directory.glob("handoff-libvirt_*.deb"), tmp_path / "root")
    usage = run_program(tmp_path / "root/usr/bin/handoff-host", "--help").stdout
    assert all(option in usage for option in re.findall(r"--[a-z-]+", drop_in.read_text()))
    hook = (tmp_path / "root/etc/libvirt/hooks/qemu.d/handoff").read_text()
    assert (tmp_path / "root/usr/bin" / re.search(r"exec (\S+)", hook)[1]).exists()
    assert (tmp_path / "root/usr/lib/x86_64-linux-gnu/libvirt/lock-driver/handoff.so").exists()
    [package] = scratch_directory.glob("handoff-openstack_*_all.deb")
    run_program("dpkg-deb", "--extract", package, tmp_path / "drivers")
    # The test of the drivers uses the second tree.
    run_program("diff", "--recursive", tmp_path / "drivers/usr", BUILD_DIRECTORY / "openstack")

    cluster = make_cluster(program_directory=tmp_path / "root/usr/bin").start()
    with run_verified_load(cluster, ["host-0"] * 2):
        drain = cluster.run_json("host", "drain", "host-0", "--pause-deadline", "10s")
    assert drain["migrations"]["completed"] == 2


def test_systemd_accepts_the_units(installed_prefix, tmp_path):
    for path in installed_prefix.glob("lib/systemd/system/*"):
        (tmp_path / path.name).write_text(
            re.sub("(ExecStart|ExecReload)=(?=handoff)", rf"\1={installed_prefix}/bin/", path.read_text()))
    units = [tmp_path / f"handoff-{role}.service" for role in ["controller", "storage", "rollout", "host"]]
    assert "handoff" not in run_program("systemd-analyze", "verify", *units).stderr
    # Any other mode would kill the patch commands and the QEMU guests in a restart.
    for unit in units[-2:]:
        assert re.findall("^KillMode=(.*)", unit.read_text(), re.MULTILINE) == ["process"]


def test_the_installed_completion_completes_options(installed_prefix):
    script = """PATH=$0/bin:$PATH; source "$0/share/bash-completion/completions/handoff"
        COMP_WORDS=(handoff rollout --wav); COMP_CWORD=2; _handoff; echo "${COMPREPLY[@]}" """
    assert run_program("bash", "-c", script, installed_prefix).stdout == "--wave-size\n"
