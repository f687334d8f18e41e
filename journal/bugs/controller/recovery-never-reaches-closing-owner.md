# A recovered layout never reached a closing owner that a restore had forgotten

**Found by** an independent test of the minimum epoch, model-run.

**How it showed.** A VM migrated after an etcd backup, two servers were lost, and `vm stop` waited for its flush. After the restore and `storage recover`, the VM could neither stop nor start.

**Cause.** Layouts went only to the hosts in the group's record, and the controller records no host that is closing. The host sent no append that would have shown it the new membership.

**Fix.** A host that reports a group without being recorded for it receives the layout after each report. It also [probes its logs](../ownership/idle-log-blocks-recovered-disk.md), which suffices if it reaches a former member.

**Cost.** One layout update for each such report.

**Test.** `ForgottenCloseTest`
