"""An operator's command for the rollout tests."""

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
                          *self.log_arguments]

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
