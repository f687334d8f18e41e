"""Several operators issue conflicting commands, in no sensible order, on the same objects."""

import collections
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.seeds import list_seeds

OPERATOR_COUNT = 6
COMMANDS_PER_OPERATOR = 50
HOSTS = ("host-0", "host-1", "host-2")
# No command deletes the disk "retained", takes it over or gives it to a VM, so it may lose no write.
COMMANDS = [
    "disk create {disk} --base base", "disk create {disk} --size 100G", "disk delete {disk}",
    "disk attach {any_disk} --host {host}", "disk attach {any_disk} --host {host} --incoming",
    "disk attach {disk} --host {host} --takeover", "disk transfer {any_disk} --to {host}",
    "disk detach {any_disk}", "disk detach {disk}", "disk detach {any_disk} --host {host}",
    "disk export {any_disk} {directory}/export.raw --force",
    "vm create {vm} --disk {disk} --driver workload --workload requests-per-second=200",
    "vm create {vm} --disk {disk} {other_disk} --driver workload --workload precopy-duration=200ms",
    "vm start {vm}", "vm stop {vm}", "vm delete {vm}", "vm migrate {vm}",
    "vm migrate {vm} --to {host} --no-wait", "host drain {host} --timeout 1s", "host delete {host}",
    *["host uncordon host-0 host-1 host-2"] * 2,
    "image import base {directory}/base.raw", "image delete base",
    "storage decommission {server}", "storage recommission {server}", "storage delete {server}",
    "storage rebalance", "storage verify",
]


def run_random_commands(cluster, directory, generator):
    """Returns the documents."""
    documents = []
    for _ in range(COMMANDS_PER_OPERATOR):
        disk, other_disk = (f"disk-{index}" for index in generator.sample(range(4), 2))
        values = {"disk": disk, "other_disk": other_disk, "any_disk": generator.choice([disk, "retained"]),
                  "vm": f"vm-{generator.randrange(2)}", "host": generator.choice(HOSTS),
                  "server": f"storage-{generator.randrange(4)}", "directory": directory}
        arguments = [word.format(**values) for word in generator.choice(COMMANDS).split()]
        documents.append(cluster.run_json(*arguments, exit_code=None))
    return documents


@pytest.mark.parametrize("seed", list_seeds(1))
def test_conflicting_commands_lose_nothing_and_leave_nothing(make_cluster, scratch_directory, seed):
    cluster = make_cluster().start("--hosts", len(HOSTS), "--storage", 4)
    node_pids = cluster.list_pids()
    contents = random.randbytes(1 << 20)
    (scratch_directory / "base.raw").write_bytes(b"\7" * len(contents))
    connect_to_export(cluster.attach_new_disk("retained")).pwrite(contents, 0)

    generators = [random.Random(f"{seed} {index}") for index in range(OPERATOR_COUNT)]
    with ThreadPoolExecutor(OPERATOR_COUNT) as executor:
        documents = sum(executor.map(
            lambda generator: run_random_commands(cluster, scratch_directory, generator), generators), [])
    error_counts = collections.Counter(document.get("error", {}).get("code") for document in documents)
    assert error_counts[None] > len(documents) / 5 and not {"internal", "corruption"} & set(error_counts)
    assert node_pids <= cluster.list_pids()

    cluster.run_json("host", "uncordon", *HOSTS)
    cluster.wait_for_success("disk", "detach", "retained")
    attachment = cluster.run_json("disk", "attach", "retained", "--host", "host-0")
    assert connect_to_export(attachment).pread(len(contents), 0) == contents
    for noun, verbs in [("vm", ["delete"]), ("disk", ["detach", "delete"]), ("image", ["delete"])]:
        for entry in cluster.run_json(noun, "list")[f"{noun}s"]:
            for verb in verbs:
                cluster.wait_for_success(noun, verb, entry["name"])
    wait_until(lambda: cluster.sum_storage_field("log_count") == 3, "only the catalog has replicas")
    for host in HOSTS:
        assert cluster.run_json("host", "show", host)["disk_count"] == 0
