"""P1-P4 under random commands and faults. docs/internals/verification.md describes longer runs."""

import collections
import math
import multiprocessing
import os
import random
import time
import unittest.mock

import pytest

from harness.etcd_backup import EtcdBackup
from harness.polling import wait_until
from harness.seeds import get_seed
from promise_check.client import generate_base_image
from promise_check.command_model import Call, NameState, find_command_violation
from promise_check.command_operator import COMMAND_OPERATORS, REUSED_NAME, VM_DISK_NAME, DiskNameOperator
from promise_check.disasters import DisasterInjector
from promise_check.disk_operator import HOSTS, DiskOperator
from promise_check.faults import MIN_FAULT_COUNT, FaultInjector
from promise_check.mistakes import MistakeInjector
from promise_check.model import BASE_VERSION, ExportHistory, Request, find_violations
from promise_check.slow_server import (FAULT_FREE_SECONDS, MAX_REPLICA_WAITS, StorageCounters,
                                       create_slow_server_arguments)

DURATION_SECONDS = float(os.environ.get("HANDOFF_PROMISE_SECONDS", 30))
PROGRAM_DIRECTORY = "test-bin" if "HANDOFF_REMOVED_GUARD" in os.environ else "bin"
DISK_COUNT = 6
# The other disks have no large backlog, so more of their transfers complete.
BURST_DISK_INDEXES = (4, 5)
DISASTER_DISK_COUNT = 3


def start_random_cluster(cluster, generator, max_replica_wait=None, **run_options):
    """Returns the storage down timeout."""
    arguments = ["--hosts", len(HOSTS), "--storage", generator.choice([3, 4, 5]),
                 "--storage-option", f"sync-latency={generator.choice(['0s', '2ms'])}"]
    down_timeout = generator.choice(["2s", "10m"])
    arguments += ["--controller-option", f"storage-down-timeout={down_timeout}"]
    for host in HOSTS:
        arguments += ["--node-option", f"{host}:cache-size={generator.choice(['1M', '4M', '64M'])}",
                      "--node-option", f"{host}:max-dirty-age={generator.choice(['20ms', '30s', '30s'])}"]
    if max_replica_wait:
        arguments += create_slow_server_arguments(generator, max_replica_wait)
    cluster.start(*arguments, **run_options).import_image("base", generate_base_image())
    return down_timeout


def print_counts(seed, counts_by_label):
    for label, counts in counts_by_label.items():
        print(f"seed={seed}, {label}:", *(f"{kind}={count}" for kind, count in sorted(counts.items())))


def run_faults_with_slow_server(faults, seed):
    counters = StorageCounters()

    def sample_counters():
        counters.sample_nodes(faults.get_running_nodes())

    time.sleep(FAULT_FREE_SECONDS)
    sample_counters()
    print_counts(seed, {f"{name} before faults": sums for name, sums in counters.compute_totals().items()})
    faults.run_until(time.monotonic() + DURATION_SECONDS, sample_counters)
    sample_counters()
    print_counts(seed, counters.compute_totals())


def find_highest_file_numbers(cluster):
    """Each shard numbers its segments consecutively, and likewise all files of its index."""
    data_directory = cluster.directory / "data"
    return {suffix: max((int(path.stem) for path in data_directory.rglob(f"*.{suffix}")), default=0)
            for suffix in ("segment", "sst")}


@pytest.mark.parametrize("has_slow_server", [False, True], ids=["equal_servers", "slow_server"])
def test_promises_hold_under_random_commands_and_faults(make_cluster, has_slow_server):
    seed = get_seed()
    generator = random.Random(seed)
    cluster = make_cluster(program_directory=PROGRAM_DIRECTORY)
    max_replica_wait = MAX_REPLICA_WAITS[seed % len(MAX_REPLICA_WAITS)] if has_slow_server else None
    down_timeout = start_random_cluster(cluster, generator, max_replica_wait)
    # Each disk has a process, because its clients saturate one interpreter.
    with multiprocessing.Manager() as manager, multiprocessing.Pool(DISK_COUNT) as pool:
        faults = FaultInjector(cluster, generator, manager.dict())
        faults.after_round = MistakeInjector(faults, random.Random(seed), down_timeout == "10m").inject_next
        faults_ended = manager.Event()
        operators = [DiskOperator(cluster, f"disk-{index}", random.Random(generator.random()),
                                  faults.recovery_times, has_bursts=index in BURST_DISK_INDEXES)
                     for index in range(DISK_COUNT)]
        results = [pool.apply_async(operator.run_until, [faults_ended]) for operator in operators]
        if has_slow_server:
            run_faults_with_slow_server(faults, seed)
        else:
            faults.run_until(time.monotonic() + DURATION_SECONDS)
        faults_ended.set()
        violations, counts = zip(*(result.get(timeout=600 + DURATION_SECONDS) for result in results))

    burst_counts = sum((counts[index] for index in BURST_DISK_INDEXES), collections.Counter())
    print_counts(seed, {"all disks": sum(counts, faults.counts), "disks with bursts": burst_counts})
    assert not any(violations), "\n".join(map(str, sum(violations, [])[:20]))
    assert faults.count_faults() >= MIN_FAULT_COUNT
    assert sum(disk_counts["transfer_during_faults"] for disk_counts in counts) >= DISK_COUNT
    faults.get_running_nodes()
    cluster.wait_until_replicas_match()
    print_counts(seed, {"highest file numbers": find_highest_file_numbers(cluster)})


@pytest.mark.parametrize("platform", ["physical", "virtual"])
def test_promises_hold_with_etcd_restores_power_losses_and_rollbacks(make_cluster, platform):
    seed = get_seed()
    generator = random.Random(f"{seed} {platform}")
    cluster = make_cluster(program_directory=PROGRAM_DIRECTORY)
    cluster.start("--hosts", len(HOSTS) + 1, "--storage", generator.choice([3, 4, 5]), "--platform", platform,
                  "--controllers", generator.choice([1, 2]), "--host-option", "cache-size=4M")
    cluster.import_image("base", generate_base_image())
    disk_names = [f"disk-{index}" for index in range(DISASTER_DISK_COUNT)]
    worker_count = len(disk_names) + len(COMMAND_OPERATORS)
    with multiprocessing.Manager() as manager, multiprocessing.Pool(worker_count) as pool:
        faults = FaultInjector(cluster, generator, manager.dict())
        faults.after_round = DisasterInjector(faults, generator, platform).inject_next
        faults_ended = manager.Event()
        operators = [DiskOperator(cluster, name, random.Random(generator.random()), faults.recovery_times,
                                  has_bursts=name == disk_names[-1]) for name in disk_names]
        operators += [operator(cluster, random.Random(generator.random())) for operator in COMMAND_OPERATORS]
        results = [pool.apply_async(operator.run_until, [faults_ended]) for operator in operators]
        faults.run_until(time.monotonic() + DURATION_SECONDS)
        faults.wait_for_repairs()
        faults_ended.set()
        violations, counts = zip(*(result.get(timeout=600 + DURATION_SECONDS) for result in results))

    print_counts(seed, {platform: sum(counts, faults.counts)})
    assert not any(violations), "\n".join(map(str, sum(violations, [])[:20]))
    for noun, names in {"disk": {*disk_names, VM_DISK_NAME}, "image": {"base"}, "vm": set()}.items():
        assert {item["name"] for item in cluster.run_json(noun, "list")[noun + "s"]} - {REUSED_NAME} == names
    cluster.run_json("vm", "stop", REUSED_NAME, exit_code=None)
    cluster.check_history()
    faults.get_running_nodes()
    cluster.wait_until_replicas_match()


@pytest.mark.parametrize("guard", ["revalidation", "final_flush", "index_iterator_status"])
def test_the_check_fails_without_a_guard(make_cluster, request, guard):
    cluster = make_cluster(program_directory="test-bin")
    start_random_cluster(cluster, random.Random(get_seed()), environment={"HANDOFF_REMOVED_GUARD": guard})
    operator = DiskOperator(cluster, "disk", random.Random(get_seed()), {})
    request.addfinalizer(operator.stop_clients)

    def has_wrong_read_after_step():
        operator.run_step()
        return "wrong_read" in dict(find_violations(operator.list_complete_histories()))

    wait_until(has_wrong_read_after_step, "the model reports a wrong read", timeout_seconds=600)


def test_the_command_check_fails_without_the_replay(make_cluster, scratch_directory):
    cluster = make_cluster(program_directory="test-bin").start()
    operator = DiskNameOperator(cluster, random.Random(1))
    backup = EtcdBackup(cluster, scratch_directory)
    operator.send_command("create")
    backup.replace_etcd_data()
    cluster.start(environment={"HANDOFF_REMOVED_GUARD": "catalog_replay"})
    wait_until(operator.send_query, "the controller shows the disk")
    assert "version=0" in find_command_violation(operator.calls)


def make_history(*steps, is_released=False):
    """A step is (start time, operation, version of sector 0)."""
    requests = [Request(operation, 0, (version,), start, start + 1.5) for start, operation, version in steps]
    return ExportHistory("host", "uri", 0, is_released, requests)


@pytest.mark.parametrize("first, second, expected_kinds", [
    pytest.param(make_history((0, "write", 1)), [(4, "read", BASE_VERSION)], [], id="unflushed_write"),
    pytest.param(make_history((0, "write", 1), (1, "flush", 0)), [(4, "read", BASE_VERSION)], [],
                 id="flush_concurrent_with_write"),
    pytest.param(make_history((0, "write", 1), (2, "flush", 0)), [(4, "read", BASE_VERSION)], ["wrong_read"],
                 id="lost_flushed_write"),
    pytest.param(make_history((0, "write", 1), is_released=True), [(4, "read", BASE_VERSION)], ["wrong_read"],
                 id="write_lost_in_handoff"),
    pytest.param(make_history((0, "write", 1)), [(4, "read", BASE_VERSION), (6, "read", 1)], ["wrong_read"],
                 id="stale_epoch_write"),
    pytest.param(make_history((6, "read", BASE_VERSION)), [(4, "write", 1)], ["two_owners"],
                 id="cache_hit_of_former_owner"),
])
def test_the_model_classifies_known_histories(first, second, expected_kinds):
    assert [kind for kind, _ in find_violations([first, make_history(*second)])] == expected_kinds


@pytest.mark.parametrize("error, start_time, has_host_fault, expected_kinds", [
    ("EPERM", 0, False, []),
    ("EPERM", 2, True, ["io_error"]),
    ("disconnected", 2, False, ["disconnection"]),
    ("disconnected", 2, True, []),
    ("disconnected", 6, False, []),
])
def test_the_model_judges_a_failed_write(error, start_time, has_host_fault, expected_kinds):
    requests = [Request("write", 0, (1,), start_time, start_time + 1, error), Request("flush", 0, (), 4, 5)]
    history = ExportHistory("host", "uri", 1, requests=requests, has_host_fault=has_host_fault)
    assert [kind for kind, _ in find_violations([history])] == expected_kinds


@pytest.mark.parametrize("takeover_host, faulty_host, next_host, is_released, is_dropped", [
    pytest.param("host-1", None, "host-1", False, False, id="takeover"),
    pytest.param("host-1", None, None, True, True, id="failed_takeover"),
    pytest.param("host-1", "host-1", None, False, False, id="takeover_by_a_host_that_then_failed"),
    pytest.param(None, "host-0", None, False, False, id="fault_of_the_owner"),
    pytest.param(None, "host-2", None, True, True, id="fault_of_another_host"),
])
def test_the_operator_judges_the_end_of_an_ownership(takeover_host, faulty_host, next_host, is_released,
                                                     is_dropped):
    cluster = unittest.mock.Mock()
    operator = DiskOperator(cluster, "disk", random.Random(1), {faulty_host: math.inf})
    operator.set_owner(unittest.mock.Mock(history=ExportHistory("host-0", "uri")))
    operator.takeover_times = {takeover_host: time.monotonic()} if takeover_host else {}
    operator.judge_end_of_ownership(next_host)
    history = operator.owner.history
    assert (history.is_released, history.is_dropped) == (is_released, is_dropped)


@pytest.mark.parametrize("code, is_released", [("pending", False), ("failed_precondition", True)])
def test_only_a_pending_takeover_may_end_the_owner_without_an_export(tmp_path, code, is_released):
    (tmp_path / "logs").mkdir()
    cluster = unittest.mock.Mock(directory=tmp_path)
    cluster.run_json.return_value = {"error": {"code": code}}
    operator = DiskOperator(cluster, "disk", random.Random(1), {})
    operator.set_owner(unittest.mock.Mock(history=ExportHistory("host-0", "uri")))
    operator.attach_disk("host-1", "--takeover")
    operator.judge_end_of_ownership(None)
    history = operator.owner.history
    assert (history.is_released, history.is_dropped) == (is_released, is_released)


@pytest.mark.parametrize("source_host, is_released", [("host-0", True), ("host-1", False)])
def test_a_transfer_shows_whether_a_pending_takeover_has_completed(tmp_path, source_host, is_released):
    (tmp_path / "logs").mkdir()
    cluster = unittest.mock.Mock(directory=tmp_path)
    cluster.run_json.side_effect = [{}, {"error": {"code": "pending"}}, {"source_host": source_host}]
    operator = DiskOperator(cluster, "disk", random.Random(1), {})
    operator.set_owner(unittest.mock.Mock(history=ExportHistory("host-0", "uri")))
    operator.attach_disk("host-1", "--takeover")
    operator.transfer_disk("host-2")
    operator.judge_end_of_ownership("host-2")
    assert operator.owner.history.is_released == is_released


@pytest.mark.parametrize("outcomes, observed, is_violation", [
    pytest.param({"enable": "succeeded"}, NameState(1), True, id="undone_start"),
    pytest.param({"delete": "succeeded"}, NameState(1), True, id="undone_deletion"),
    pytest.param({"delete": "succeeded", "create": "succeeded"}, NameState(1), True, id="former_meaning"),
    pytest.param({"delete": "succeeded", "create": "succeeded"}, NameState(2), False, id="reused_name"),
    pytest.param({"create": "succeeded"}, NameState(2), True, id="creation_under_a_used_name"),
    pytest.param({"enable": "rejected"}, NameState(1, True), True, id="effect_of_a_rejected_start"),
    pytest.param({"enable": "pending"}, NameState(1, True), False, id="effect_of_a_pending_start"),
    pytest.param({"enable": "pending", "disable": "succeeded"}, NameState(1, True), True, id="late_start"),
])
def test_the_model_judges_known_commands(outcomes, observed, is_violation):
    calls = [Call(operation, NameState(2), outcome) for operation, outcome in outcomes.items()]
    calls.append(Call("query", observed, "succeeded"))
    assert bool(find_command_violation(calls, NameState(1))) == is_violation
