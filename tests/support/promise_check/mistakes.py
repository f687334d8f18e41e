"""Injects an operator's mistakes with the names and data directories of storage servers."""

import contextlib
import math
import shutil
import signal
import time

from harness.polling import wait_until
from harness.storage_mistakes import (copy_data_directory, get_data_directory, list_shard_directories,
                                      remove_boot_records, replace_data_directory, run_second_daemon)
from promise_check.faults import log_event


class MistakeInjector:
    """Each call of inject_next takes the next kind, so that a short run covers several."""

    def __init__(self, faults, generator, has_long_down_timeout):
        self.faults = faults
        self.cluster = faults.cluster
        self.generator = generator
        self.copy_path = self.cluster.directory / "data" / "copy"
        self.kinds = [self.clone_directory, self.duplicate_name, self.roll_back_server, self.empty_identities,
                      self.roll_back_unwitnessed]
        # After the down timeout, both missing shards are replaced, which destroys two replicas of a log.
        if has_long_down_timeout:
            self.kinds.append(self.hide_shards)
        generator.shuffle(self.kinds)

    def inject_next(self):
        self.faults.wait_for_repairs()
        inject = self.kinds.pop(0)
        self.kinds.append(inject)
        names = [name for name in self.faults.get_running_nodes() if name.startswith("storage")]
        self.generator.shuffle(names)
        log_event(self.cluster, f"fault {inject.__name__} {names}")
        self.faults.counts[inject.__name__] += 1
        inject(*names)
        shutil.rmtree(self.copy_path, ignore_errors=True)

    def list_incarnations(self, names):
        return {self.cluster.wait_for_success("storage", "show", name)["incarnation"]
                for name in names if name.startswith("storage")}

    @contextlib.contextmanager
    def restart_nodes(self, names):
        """The body kills the nodes. Afterwards the controller has the reports of their new processes."""
        old_incarnations = self.list_incarnations(names)
        self.faults.recovery_times.update(dict.fromkeys(names, math.inf))
        yield
        wait_until(lambda: all(node["pid"] for node in self.cluster.start().get_nodes().values()),
                   "every node has restarted")
        wait_until(lambda: not old_incarnations & self.list_incarnations(names), "the servers have reported")
        self.faults.recovery_times.update(dict.fromkeys(names, time.monotonic()))

    def clone_directory(self, name, other_name, *_):
        copy_data_directory(self.cluster, name, self.copy_path)
        run_second_daemon(self.cluster, self.generator.choice([name, other_name]), self.copy_path)

    def duplicate_name(self, name, *_):
        run_second_daemon(self.cluster, name, self.copy_path)

    def roll_back_server(self, name, *_):
        with self.restart_nodes([name]):
            copy_data_directory(self.cluster, name, self.copy_path)
            time.sleep(self.generator.uniform(0, 2))
            self.cluster.kill_nodes(name)
            replace_data_directory(self.cluster, name, self.copy_path)

    def roll_back_unwitnessed(self, name, lagging_name, late_name, *_):
        names = [other for other, node in self.cluster.get_nodes().items() if node["role"] != "etcd"]
        with self.restart_nodes(names):
            self.cluster.kill_nodes(lagging_name)
            copy_data_directory(self.cluster, name, self.copy_path)
            time.sleep(self.generator.uniform(0, 0.3))
            self.cluster.signal_nodes(signal.SIGSTOP, late_name)
            self.cluster.kill_nodes(*set(names) - {lagging_name, late_name})
            remove_boot_records(self.cluster, name)
            replace_data_directory(self.cluster, name, self.copy_path)
            self.cluster.start()
            time.sleep(self.generator.uniform(3, 8))
            self.cluster.kill_nodes(late_name)

    def empty_identities(self, *names):
        with self.restart_nodes(names[:2]):
            self.cluster.kill_nodes(*names[:2])
            for name in names[:2]:
                (get_data_directory(self.cluster, name) / "identity").write_text("")

    def hide_shards(self, *names):
        """One of the two may be rebuilt before its files return."""
        with self.restart_nodes(names[:2]):
            self.cluster.kill_nodes(*names[:2])
            paths = [list_shard_directories(self.cluster, name)[0] for name in names[:2]]
            self.copy_path.mkdir()
            for index, path in enumerate(paths):
                path.rename(self.copy_path / str(index))
            self.cluster.start()
            time.sleep(self.generator.uniform(0, 3))
            self.cluster.kill_nodes(*names[:2])
            for index, path in enumerate(paths):
                if not path.exists():
                    (self.copy_path / str(index)).rename(path)
