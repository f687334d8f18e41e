"""Injects restores and losses of etcd, power losses of the whole site, and rollbacks."""

import contextlib
import re
import signal
import time

from harness.etcd_backup import EtcdBackup, delete_etcd_data, restart_etcd
from harness.polling import wait_until
from harness.storage_mistakes import (copy_data_directory, cut_power, list_boot_records,
                                      replace_data_directory)
from promise_check.faults import log_event
from promise_check.mistakes import MistakeInjector

# After this long, every node has stored the position of the catalog.
WITNESS_DELAY_SECONDS = 3


class DisasterInjector(MistakeInjector):
    def __init__(self, faults, generator, platform):
        super().__init__(faults, generator, has_long_down_timeout=False)
        self.backup_directory = self.cluster.directory / "data" / "backups"
        self.backup_directory.mkdir()
        self.backups = [EtcdBackup(self.cluster, self.backup_directory)]
        self.kinds = [self.restore_etcd, self.restore_etcd_in_storage_outage, self.lose_server_in_power_loss,
                      self.roll_back_server,
                      self.revert_machine if platform == "virtual" else self.roll_back_unwitnessed]
        generator.shuffle(self.kinds)
        if platform == "virtual":
            faults.during_repairs = self.declare_damaged_server_lost

    def declare_damaged_server_lost(self):
        """Two virtual servers cannot tell where a crashed host's log ends."""
        names = {server["name"] for server in self.cluster.wait_for_success("storage", "list")["servers"]
                 if server["state"] == "superseded" and server["replica_count"] > 0}
        for warning in self.cluster.run_json("cluster", "status").get("warnings", []):
            names.update(re.findall(r"run 'handoff storage declare-lost (\S+) --accept-data-loss'", warning))
        for name in names:
            log_event(self.cluster, f"declare-lost {name}")
            self.cluster.run_json("storage", "declare-lost", name, "--accept-data-loss", exit_code=None)

    def inject_next(self):
        self.backups.append(EtcdBackup(self.cluster, self.backup_directory))
        super().inject_next()

    def replace_etcd_data(self):
        """By any earlier backup, or by nothing."""
        stops_controllers = self.generator.random() < 0.5
        if self.generator.random() < 0.35:
            self.faults.counts["etcd_loss"] += 1
            delete_etcd_data(self.cluster, stops_controllers)
        else:
            self.faults.counts["etcd_restore"] += 1
            self.generator.choice(self.backups).replace_etcd_data(stops_controllers)
        restart_etcd(self.cluster)

    def list_other_nodes(self, *names):
        return [name for name in self.cluster.get_nodes() if name not in names]

    @contextlib.contextmanager
    def freeze_servers(self, *names):
        self.cluster.signal_nodes(signal.SIGSTOP, *names)
        yield
        self.cluster.signal_nodes(signal.SIGCONT, *names)

    def restore_etcd(self, *_):
        for _ in range(2):
            time.sleep(self.generator.uniform(0, 2))
            self.replace_etcd_data()

    def restore_etcd_in_storage_outage(self, _, *other_names):
        with self.freeze_servers(*other_names):
            time.sleep(WITNESS_DELAY_SECONDS)
            self.replace_etcd_data()
            time.sleep(self.generator.uniform(0, 5))

    def lose_server_in_power_loss(self, dead_name, *_):
        """The dead server is frozen until its data is deleted, because `cluster up` would restart it."""
        names = self.list_other_nodes(dead_name)
        with self.restart_nodes(names):
            self.cluster.signal_nodes(signal.SIGSTOP, dead_name)
            cut_power(self.cluster, *names)
        self.cluster.wait_for_success("storage", "declare-lost", dead_name, "--accept-data-loss")
        self.wait_for_recovery()
        self.cluster.wipe_node(dead_name)

    def wait_for_recovery(self):
        """The controller continues every log by itself, unless a witness or an unfinished copy forbids it."""
        def are_logs_available():
            for warning in self.cluster.run_json("cluster", "status").get("warnings", []):
                if "wait for 'handoff storage recover'" in warning:
                    log_event(self.cluster, f"manual recovery: {warning}")
                    self.faults.counts["manual_recovery"] += 1
                    self.cluster.run_json("storage", "recover", "--accept-data-loss", exit_code=None)
            return not self.cluster.wait_for_success("storage", "recover", "--dry-run")["logs"]

        wait_until(are_logs_available, "every log has a quorum")

    def revert_machine(self, name, lagging_name, late_name, *_):
        """A virtual machine's snapshot includes the boot record, so nothing shows the rollback."""
        names = self.list_other_nodes("etcd-0")
        boot_records = {}
        with self.restart_nodes(names):
            self.cluster.kill_nodes(lagging_name)
            copy_data_directory(self.cluster, name, self.copy_path, lambda: boot_records.update(
                {path: path.read_bytes() for path in list_boot_records(self.cluster, name)}))
            time.sleep(self.generator.uniform(0, 0.3))
            self.cluster.signal_nodes(signal.SIGSTOP, late_name)
            self.cluster.kill_nodes(*set(names) - {lagging_name, late_name})
            replace_data_directory(self.cluster, name, self.copy_path)
            for path, contents in boot_records.items():
                path.write_bytes(contents)
            self.cluster.start()
            time.sleep(self.generator.uniform(3, 8))
            self.cluster.kill_nodes(late_name)
