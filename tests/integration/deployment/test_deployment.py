"""The procedures of the deployment guide and the runbook, with the installed programs and templates."""

import random
import re
import shutil
import subprocess

from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.verified_load import run_verified_load


def test_hosts_storage_servers_and_the_control_plane_are_maintained_under_load(deployment):
    with run_verified_load(deployment, ["host-0", "host-1"] * 2):
        rollout = deployment.run_json("rollout", "--wait-for", "exit", "--exec", "true",
                                      "--pause-deadline", "10s", "--log-dir", deployment.directory / "logs")
        assert rollout["progress"] == "2/2 done"
        for name in deployment.list_node_names("storage"):
            deployment.wait_for_success("storage", "check-reboot", name)
            deployment.stop_nodes(name)
            other_name = "storage-1" if name == "storage-0" else "storage-0"
            assert "not safe" in deployment.expect_error("storage", "check-reboot", other_name)
            deployment.wait_for_requests("load-0", request_count=100)
            deployment.start_node(name)
        for name in deployment.list_node_names("controller") + deployment.list_node_names("etcd"):
            deployment.stop_nodes(name)
            deployment.wait_for_success("host", "uncordon", "host-0")
            deployment.start()
    deployment.wait_until_replicas_match()


def test_an_etcd_member_that_lost_its_data_joins_again(deployment):
    deployment.run_json("disk", "create", "data", "--size", "1M")
    deployment.stop_nodes("etcd-2")
    shutil.rmtree(deployment.directory / "data/etcd-2")
    blocks = deployment.read_shell_blocks("guides/runbook.md", "Lost etcd member")
    deployment.run_shell("INDEX=2 OTHER=0", *blocks)
    with open(deployment.directory / "etcd-2.conf", "a") as file:
        file.write("ETCD_INITIAL_CLUSTER_STATE=existing\n")
    deployment.start()
    deployment.stop_nodes("etcd-0")
    deployment.wait_for_success("disk", "delete", "data")


def test_a_restored_backup_reconciles_with_the_nodes_and_deletes_no_data(deployment):
    def write_disk(name):
        contents = random.randbytes(1 << 16)
        export = connect_to_export(deployment.attach_new_disk(name))
        export.pwrite(contents, 0)
        export.flush()
        return contents

    def read_disk(name):
        deployment.wait_for_success("disk", "detach", name)
        attachment = deployment.run_json("disk", "attach", name, "--host", "host-1")
        return connect_to_export(attachment).pread(1 << 16, 0)

    def save_backup(name):
        deployment.run_shell(backup_block, f"mv handoff-etcd.db {name}")

    def restore_backup(name):
        deployment.stop_nodes(*deployment.list_node_names("controller"))
        deployment.stop_nodes(*deployment.list_node_names("etcd"))
        for member in deployment.list_node_names("etcd"):
            deployment.run_shell(f"cd {deployment.directory}; cp {name} handoff-etcd.db",
                                 restore_block.replace("/etc/default/etcd", f"./{member}.conf"))
        deployment.start()

    def get_vm_hosts():
        return {vm["name"]: vm["host"] for vm in deployment.run_json("vm", "list")["vms"]}

    backup_block, restore_block = deployment.read_shell_blocks("guides/runbook.md", "Backup and restore")
    expected_contents = {"earlier": write_disk("earlier")}
    save_backup("old.db")
    with run_verified_load(deployment, ["host-0", "host-1"]):
        deployment.run_json("disk", "transfer", "earlier", "--to", "host-1", "--pause-deadline", "10s")
        expected_contents |= {name: write_disk(name) for name in ["attached", "detached"]}
        deployment.run_json("disk", "detach", "detached")
        save_backup("new.db")

        restore_backup("old.db")
        wait_until(lambda: get_vm_hosts() == {"load-0": "host-0", "load-1": "host-1"}, "the VMs are adopted")
        for name, contents in expected_contents.items():
            assert read_disk(name) == contents

    # The rebuilt records must agree with those of the later backup.
    restore_backup("new.db")
    assert read_disk("detached") == expected_contents["detached"]


def test_the_rollout_service_runs_with_the_files_of_its_guide(deployment, tmp_path):
    def relocate_paths(text):
        return text.replace("/var/lib/handoff-rollout", str(tmp_path / "service"))

    [block] = deployment.read_shell_blocks("guides/rollout.md", "The service")
    setup_commands = block.partition("sudo chown")[0].replace("sudo ", "")
    deployment.run_shell(f"cd {deployment.directory}", relocate_paths(setup_commands))
    unit = relocate_paths((deployment.prefix / "lib/systemd/system/handoff-rollout.service").read_text())
    settings = dict(re.findall(r"^(\w+)=(.*)$", unit, re.MULTILINE))
    with subprocess.Popen(["env", settings["Environment"], *settings["ExecStart"].split()],
                          cwd=settings["WorkingDirectory"], env=deployment.environment) as service:
        try:
            deployment.run_json("rollout", "--service", "--wait-for", "exit", "--soak", 0,
                                "--exec", 'touch "$HANDOFF_HOST"')
        finally:
            service.terminate()
    assert service.returncode == 0 and (tmp_path / "service/host-1").exists()
