# A guest stayed paused after a write error

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** Under QEMU 10, a guest with a failing write and a failing read stayed paused after the pool had space again, and
was reported as `running`.

**Cause.** Only the event `BLOCK_IO_ERROR` started a retry. QEMU 10 sends one per second and keeps the last, here that of the read.

**Fix.** Every `STOP` outside a migration, and the poll of the run state, start the retry too. It queries the run state, and leaves
a guest that another client has paused alone. The state `io_error` also follows the run state.

**Tests.** `test_a_failing_write_is_retried_without_an_error_event`, `ConditionMonitorTest.AnIoErrorIsReportedIfQemuDropsItsEvent`
