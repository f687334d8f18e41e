"""Two of three storage servers lose their data, and a new leader must continue the catalog."""

import shutil

from harness.alerts import list_alerts
from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.storage_mistakes import remove_boot_records


def test_records_are_confirmed_after_the_recovery_and_a_volume_is_exported_by_its_id(make_cluster):
    cluster = make_cluster().start()
    contents = bytes(range(256)) * 4096
    export = connect_to_export(cluster.attach_new_disk("data", size=len(contents)))
    export.pwrite(contents, 0)
    cluster.run_json("disk", "detach", "data")
    cluster.wait_until_replicas_match()

    cluster.kill_nodes("controller-0", "storage-1", "storage-2")
    for name in ("storage-1", "storage-2"):
        remove_boot_records(cluster, name)
        shutil.rmtree(cluster.directory / "data" / name)
    cluster.start()
    assert cluster.run_json("cluster", "status")["catalog"]["is_read_only"]
    wait_until(lambda: "HandoffCatalogReadOnly" in list_alerts(cluster), "the alert fires")
    assert "--accept-data-loss" in cluster.expect_error("storage", "recover")

    recovery = cluster.run_json("storage", "recover", "--accept-data-loss")
    assert (recovery["catalog"]["state"], recovery["recovered_log_count"]) == ("recovered", 2)
    assert "HandoffRecordsUnconfirmed" in list_alerts(cluster)
    assert "catalog confirm data" in cluster.expect_error("disk", "attach", "data", "--host", "host-0")
    [record] = cluster.run_json("catalog", "show")["unconfirmed"]
    path = cluster.directory / "data.raw"
    cluster.run_json("storage", "export", "--volume-id", record["volume_id"], path)
    assert path.read_bytes() == contents

    cluster.expect_error("catalog", "confirm", exit_code=2)
    cluster.expect_error("storage", "export", "--volume-id", "12", path, exit_code=2)
    assert cluster.run_json("catalog", "confirm", "--all")["confirmed_count"] == 1
    export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-1"))
    assert export.pread(len(contents), 0) == contents
    assert cluster.run_json("storage", "list-unrecorded")["volumes"] == []

    log_id = cluster.run_json("disk", "show", "data")["layout"]["disks"][0]["overlay"]["logs"][0]["log_id"]
    assert "unrecorded" in cluster.expect_error("cluster", "delete-unrecorded", "--id", str(log_id))
    cluster.expect_error("cluster", "delete-unrecorded", exit_code=2)
    selection = ("cluster", "delete-unrecorded", "--volume-id", record["volume_id"])
    assert f"id={int(record['volume_id'], 16)}" in cluster.expect_error(*selection)
    cluster.expect_error(*selection, "--all", exit_code=2)
    assert cluster.run_json("cluster", "delete-unrecorded", "--all") == {"group_count": 0, "log_count": 0}
    assert export.pread(len(contents), 0) == contents
