import getpass
import os


def test_drains_and_destructive_commands_record_their_operator(cluster, tmp_path):
    cluster.create_workload_vm("web", precopy_duration="10m")
    drain_id = cluster.run_json("host", "drain", "host-0", "--no-wait")["id"]
    drain = cluster.run_json("drain", "cancel", drain_id)
    cluster.run_json("host", "uncordon", "host-0")
    cluster.expect_error("disk", "delete", "missing")
    [migration] = cluster.run_json("migration", "list")["migrations"]
    cluster.run_json("vm", "stop", "web")
    rollout = cluster.run_json("rollout", "host-1", "--wait-for", "exit", "--exec", "true", "--soak", "0s",
                               "--log-dir", tmp_path)
    cluster.kill_nodes("controller-0")
    cluster.start()

    events = cluster.run_json("audit", "list")["events"]
    assert [(event["method"], event["outcome"]) for event in events][:6] == [
        ("StartDrain", "succeeded"), ("CancelDrain", "succeeded"), ("UncordonHost", "succeeded"),
        ("DeleteDisk", "failed"), ("StopVm", "succeeded"), ("PutRollout", "succeeded")]
    assert "missing" in events[3]["request"] and "missing" in events[3]["reason"]
    [(operator_name, client)] = {(event["operator_name"], event["client"]) for event in events}
    assert operator_name != "unauthenticated" and client == f"{getpass.getuser()}@{os.uname().nodename}"
    assert {drain["requested_by"], drain["cancelled_by"], migration["requested_by"],
            rollout["requested_by"]} == {f"{operator_name} ({client})"}
