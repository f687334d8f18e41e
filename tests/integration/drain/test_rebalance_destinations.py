"""The destinations that `host rebalance` selects."""

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS


@pytest.mark.known_bug("rebalance_ignores_empty_host", "no VM has moved to the empty host")
def test_clones_of_an_image_move_to_an_empty_host_that_lacks_the_image(make_cluster):
    cluster = make_cluster().start("--hosts", 5)
    cluster.import_image("base", b"a" * (1 << 20))
    for host_index, vm_count in enumerate([3, 3, 3, 2]):
        for index in range(vm_count):
            name = f"vm-{host_index}-{index}"
            cluster.run_json("disk", "create", name, "--size", "16M", "--base", "base")
            cluster.run_json("vm", "create", name, "--disk", name, "--host", f"host-{host_index}",
                             "--driver", "workload", "--workload", "requests-per-second=5")
    cluster.run_json("host", "rebalance", *LONG_HANDOFF_LIMITS)
    hosts = [vm["host"] for vm in cluster.run_json("vm", "list")["vms"]]
    assert "host-4" in hosts, "no VM has moved to the empty host"
