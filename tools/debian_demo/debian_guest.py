"""A guest of build-image.sh, controlled through SSH."""

import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

COMMAND_TIMEOUT_SECONDS = 900
PSQL = "runuser -u postgres -- psql --no-align --tuples-only --command"
# Every transaction adds one amount to each table.
BALANCE_QUERY = """select (select sum(abalance) from pgbench_accounts),
    (select sum(tbalance) from pgbench_tellers), (select sum(bbalance) from pgbench_branches),
    sum(delta), count(*) from pgbench_history"""


class DemoError(Exception):
    pass


def run_program(*arguments: object, allows_failure: bool = False) -> subprocess.CompletedProcess[str]:
    result = subprocess.run([str(argument) for argument in arguments], stdin=subprocess.DEVNULL, text=True,
                            capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)
    if result.returncode != 0 and not allows_failure:
        raise DemoError(f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise DemoError(f"timed out after {COMMAND_TIMEOUT_SECONDS} s waiting until {description}")
        time.sleep(1)


class DebianGuest:
    def __init__(self, name: str, address: str, key_path: Path) -> None:
        self.name = name
        self.address = address
        options = ["BatchMode=yes", "ConnectTimeout=30", "StrictHostKeyChecking=accept-new",
                   "UserKnownHostsFile=/dev/null", "LogLevel=ERROR"]
        self.ssh_command = ["ssh", "-Fnone", f"-i{key_path}", *(f"-o{text}" for text in options),
                            f"root@{address}"]
        self._memory_checksum = ""
        self._transaction_count = 0

    def run_shell(self, script: str) -> str:
        return run_program(*self.ssh_command, f"set -e; cd /; {script}").stdout

    def wait_for_database(self) -> None:
        wait_until(lambda: run_program(*self.ssh_command, "pg_isready", allows_failure=True).returncode == 0,
                   f"PostgreSQL runs on {self.name}")

    def count_transactions(self) -> int:
        return int(self.run_shell(f"{PSQL} 'select count(*) from pgbench_history'"))

    def start_load(self, fill_mebibytes: int) -> None:
        """Waits for the boot, fills memory with a file, and returns once pgbench has committed."""
        self.wait_for_database()
        self._memory_checksum = self.run_shell(
            f"head -c 1M /dev/urandom >/run/seed; yes /run/seed | head -n {fill_mebibytes} |"
            " xargs cat >/dev/shm/fill; cksum /dev/shm/fill")
        self.run_shell("systemd-run --quiet --unit pgbench --uid postgres --remain-after-exit --property"
                       " StandardOutput=file:/run/pgbench.log pgbench --no-vacuum --client 2 --time 86400")
        wait_until(lambda: self.count_transactions() > 100, f"pgbench runs on {self.name}")

    def stop_load(self) -> int:
        """Returns the number of transactions that pgbench saw committed."""
        # SIGALRM is the end of pgbench's --time.
        report = self.run_shell(
            "systemctl kill --signal ALRM pgbench;"
            " while systemctl show pgbench | grep -qx SubState=running; do sleep 1; done;"
            " systemctl is-active pgbench; cat /run/pgbench.log")
        match = re.search(r"actually processed: (\d+)\nnumber of failed transactions: 0 ", report)
        if not match:
            raise DemoError(f"pgbench failed on {self.name}:\n{report}")
        self._transaction_count = int(match[1])
        return self._transaction_count

    def check_memory_and_database(self) -> None:
        if self.run_shell("cksum /dev/shm/fill") != self._memory_checksum:
            raise DemoError(f"the contents of the memory of {self.name} have changed")
        if (row_count := self.check_database()) != self._transaction_count:
            raise DemoError(f"the database of {self.name} is wrong: row_count={row_count}"
                            f" transaction_count={self._transaction_count}")

    def check_database(self) -> int:
        """Reads the database from the disk, and returns the number of its transactions."""
        self.wait_for_database()
        self.run_shell("systemctl stop postgresql@15-main; sync; echo 3 >/proc/sys/vm/drop_caches;"
                       " /usr/lib/postgresql/15/bin/pg_checksums --check /var/lib/postgresql/15/main;"
                       " systemctl start postgresql@15-main;"
                       " runuser -u postgres -- /usr/lib/postgresql/15/bin/pg_amcheck --install-missing")
        *balances, row_count = self.run_shell(f"{PSQL} '{BALANCE_QUERY}'").split("|")
        if len(set(balances)) != 1:
            raise DemoError(f"the database of {self.name} is wrong: balances={balances}")
        if errors := re.findall(r".*(?:I/O error|EXT4-fs error|Oops|BUG:).*", self.run_shell("dmesg")):
            raise DemoError(f"the kernel of {self.name} logged {errors}")
        return int(row_count)
