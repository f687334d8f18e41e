def create_vm(cluster, name, *options, exit_code=0):
    cluster.run_json("disk", "create", name, "--size", "16M")
    return cluster.run_json("vm", "create", name, "--disk", name, "--driver", "workload", *options,
                            exit_code=exit_code)


def get_vm_hosts(cluster):
    return {vm["name"]: vm["host"] for vm in cluster.run_json("vm", "list")["vms"]}


def test_no_command_places_two_vms_of_a_group_on_one_host(cluster):
    create_vm(cluster, "db-0", "--host", "host-0", "--anti-affinity", "db")
    error = create_vm(cluster, "refused", "--host", "host-0", "--anti-affinity", "db", exit_code=1)["error"]
    assert "vm db-0 of the anti-affinity group db" in error["message"]
    create_vm(cluster, "db-1", "--host", "host-0")
    assert "db-0" in cluster.expect_error("vm", "set-anti-affinity", "db-1", "db")
    cluster.run_json("vm", "migrate", "db-1", "--to", "host-1", "--pause-deadline", "10s")
    vm = cluster.run_json("vm", "set-anti-affinity", "db-1", "web", "db", "db")
    assert vm["spec"]["anti_affinity_groups"] == ["db", "web"]

    cluster.kill_nodes("controller-0")
    cluster.start()
    assert "db-1" in cluster.expect_error("vm", "migrate", "db-0", "--to", "host-1")
    plan = cluster.run_json("host", "drain", "host-0", "--to", "host-1", "--dry-run", exit_code=1)
    assert "anti-affinity group" in plan["blockers"][0]["reason"]

    # host-1 is the less loaded destination.
    for index in range(3):
        create_vm(cluster, f"other-{index}", "--host", "host-2")
    cluster.run_json("host", "drain", "host-0", "--pause-deadline", "10s")
    assert get_vm_hosts(cluster)["db-0"] == "host-2"
    cluster.run_json("vm", "set-anti-affinity", "db-1")
    cluster.run_json("vm", "migrate", "db-0", "--to", "host-1", "--pause-deadline", "10s")


def test_a_drain_reserves_the_only_compatible_host_for_a_vm_of_a_group(make_cluster):
    cluster = make_cluster().start("--hosts", 3, "--node-option", "host-1:max-vms=1")
    create_vm(cluster, "db-0", "--host", "host-0", "--anti-affinity", "db")
    create_vm(cluster, "db-1", "--host", "host-2", "--anti-affinity", "db")
    for index in range(5):
        create_vm(cluster, f"other-{index}", "--host", "host-0")
    cluster.run_json("host", "drain", "host-0", "--pause-deadline", "10s")
    assert get_vm_hosts(cluster)["db-0"] == "host-1"
