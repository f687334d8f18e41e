# One burst of writes got a migration refused while its backlog was shrinking

**Found by** an independent test of the pause, model-run.

**How it showed.** After one write of 384 MiB during Converge, a transfer was refused for "no progress", with the backlog
down to 186 MiB.

**Cause.** Only a new lowest backlog counted as progress.

**Fix.** At the timeout, a backlog that has fallen at a fifth of the writeback rate during its second half starts anew from
its present size. This also covers a burst that is smaller than an earlier backlog.

**Cost.** A guest whose bursts never end can delay its refusal by four more timeouts.

**Tests.** `PauseTest.BurstDuringConvergenceOnlyDelaysATransfer`
