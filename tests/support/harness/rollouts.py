"""Operators' commands and a background runner for the rollout tests."""

import contextlib
import json
import shlex

from harness.polling import wait_until

# The command records the host's status, waits while the file hold-HOST exists, fails if fail-HOST exists,
# and otherwise restarts the host's daemon.
SCRIPT = r"""set -eu
cd "$(dirname "$0")"
{handoff} --json host show "$HANDOFF_HOST" >"status.$$"
mv "status.$$" "run-$HANDOFF_HOST.$$"
while [ -e "hold-$HANDOFF_HOST" ] && [ -e {state_path} ]; do sleep 0.05; done
if [ -e "fail-$HANDOFF_HOST" ]; then echo "patch failed"; exit 3; fi
exec 9>restart.lock
flock 9
pid=$(sed -n "/name: \"$HANDOFF_HOST\"/,/}}/s/ *pid: //p" {state_path})
kill "$pid"
flock {directory}/data/"$HANDOFF_HOST"/daemon.lock true
while grep -q . "/proc/$pid/cmdline"; do sleep 0.05; done
until {handoff} host stats "$HANDOFF_HOST" || [ ! -e {state_path} ]; do
  {handoff} cluster up --dir {directory} || true
done
"""


class RestartCommand:
    def __init__(self, cluster):
        self.directory = cluster.directory / "operator"
        self.directory.mkdir()
        script = self.directory / "restart.sh"
        script.write_text(SCRIPT.format(handoff=shlex.join(map(str, cluster.command)),
                                        directory=shlex.quote(str(cluster.directory)),
                                        state_path=shlex.quote(str(cluster.state_path))))
        self.log_arguments = ["--log-dir", self.directory]
        self.arguments = ["--exec", shlex.join(["sh", str(script)]), "--pause-deadline", "10s",
                          "--soak", "200ms", *self.log_arguments]

    def create_flag(self, kind, host):
        """`kind` is "hold" or "fail". Returns the file's path."""
        path = self.directory / f"{kind}-{host}"
        path.touch()
        return path

    def list_hosts(self):
        """Returns the host of each run. Asserts that it was safe to reboot when the run began."""
        statuses = [json.loads(path.read_text()) for path in self.directory.glob("run-*")]
        assert all(status["is_safe_to_reboot"] and status["disk_count"] == 0 for status in statuses)
        return sorted(status["name"] for status in statuses)

    def wait_for_run(self, host):
        wait_until(lambda: host in self.list_hosts(), f"the command runs for {host}")


class GatedCommand:
    """A command that only waits until the test ends it. `prefix` is shell code that runs first."""

    def __init__(self, cluster, prefix=":", wait_for="exit", soak="200ms"):
        self.directory = cluster.directory / "operator"
        self.directory.mkdir()
        self.text = f"""cd {shlex.quote(str(self.directory))}; {prefix}
            echo $$ >"pid.$$"; mv "pid.$$" "run-$HANDOFF_HOST.$$"
            while [ ! -s "end-$HANDOFF_HOST" ] && [ -e ../data ]; do sleep 0.05; done
            code=$(cat "end-$HANDOFF_HOST"); rm "end-$HANDOFF_HOST"; exit "$code\""""
        self.log_arguments = ["--log-dir", self.directory]
        options = ["--exec", self.text, "--wait-for", wait_for, "--soak", soak, "--pause-deadline", "10s"]
        self.arguments = [*options, *self.log_arguments]
        self.service_arguments = [*options, "--service"]

    def list_hosts(self):
        """Returns the host of each run."""
        return sorted(path.stem.removeprefix("run-") for path in self.directory.glob("run-*"))

    def wait_for_run(self, host):
        """Returns the PID of a run."""
        paths = wait_until(lambda: list(self.directory.glob(f"run-{host}.*")), f"the command runs for {host}")
        return int(paths[0].read_text())

    def end_run(self, host, exit_code=0):
        """Ends the current run for `host`, or the next one."""
        (self.directory / f"end-{host}").write_text(str(exit_code))


@contextlib.contextmanager
def start_runner(cluster, *arguments, **process_options):
    """Kills the process at the end of the block, unless it has exited."""
    with cluster.start_process("rollout", *arguments, "--json", **process_options) as process:
        try:
            yield process
        finally:
            process.kill()


def list_rollout_hosts(cluster, *name):
    return cluster.run_json("rollout", "status", *name, exit_code=None).get("hosts", [])


def get_host_states(cluster, *name):
    return [host["state"] for host in list_rollout_hosts(cluster, *name)]


def wait_for_states(cluster, *states):
    wait_until(lambda: get_host_states(cluster) == list(states), f"the hosts have the states {states}")


def wait_for_lease_renewals(cluster):
    """Waits until a runner has made several more steps."""
    revision = cluster.run_json("rollout", "status")["revision"]
    wait_until(lambda: cluster.run_json("rollout", "status")["revision"] > revision + 3, "lease renewals")


def wait_for_reason(cluster, text, *name):
    """Returns the first host whose reason contains `text`."""
    return wait_until(lambda: [host for host in list_rollout_hosts(cluster, *name) if text in host["reason"]],
                      f"a host has the reason {text!r}")[0]
