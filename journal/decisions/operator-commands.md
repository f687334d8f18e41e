# Verdict, doctor and a site's shutdown

**Problem.** A model-run trial as a new operator found that `cluster status` began with 19 counters and had no line for 10 unavailable logs, that no command
checked a machine, that a site's shutdown needed a script, and that a guest without a bootable disk was `running` with an empty console. Nothing here was benchmarked.

| Question | Options | Choice |
|---|---|---|
| Where the verdict is computed | The controller; the command line | The command line. A local cluster knows of dead processes before the controller does, and the verdict must exist without a leader. The controller adds only the count of VMs that are down: without it, a cluster with no running VM was "healthy". |
| The exit code of `cluster status` | 1 unless healthy; always 0 | 0. Scripts and the guides poll it while nodes are down. |
| Who remembers the running VMs | A file of the operator; a cluster-wide state that suspends every restart; a mark on each VM | The mark. The file is on a machine that may be the one that does not return, and the state would add a case to every start path. The marks have no effect on the controller, and show in the verdict until they are used. |
| How `doctor` validates a config file | Its own list of keys; running the daemon with `--check-config` | The daemon. A second list would miss each new option. |
| How it tests a controller | A TLS handshake; a call | A call. In TLS 1.3 the client's handshake succeeds before the server has verified its certificate. |
| How to show that nothing boots | The firmware's serial console or debug port; reading the first sectors | The sectors. The firmware's output would change every guest's console. A UEFI-only disk has a protective partition table with a valid signature, so the check looks for code too. It misses a boot loader that starts and then fails. |
