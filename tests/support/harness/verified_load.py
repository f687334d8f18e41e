import contextlib


@contextlib.contextmanager
def run_verified_load(cluster, hosts):
    """Runs a workload VM on each of `hosts`. Afterwards, none may have restarted or seen a violation."""
    names = [f"load-{index}" for index in range(len(hosts))]
    for name, host in zip(names, hosts):
        cluster.create_workload_vm(name, host, requests_per_second=100, working_set="2M")
    cluster.wait_for_requests(names[-1])
    yield names
    for name in names:
        cluster.wait_for_requests(name)
        cluster.run_json("vm", "stop", name)
    report = cluster.check_history()
    assert report["boot_count"] == len(names) and report["checked_read_count"] > 0
