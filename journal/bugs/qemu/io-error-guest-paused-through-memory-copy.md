# A guest in `io_error` stayed stopped for its whole RAM copy

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** A migration that had waited for a full pool stopped the guest for up to 9.7 s, and reported a pause of under 50
ms.

**Cause.** Retries end when the copy starts, and nothing checked that the guest was running then. QEMU 10's [dropped
events](stop-event-replaced-by-read-error.md) made that likely.

**Fix.** The copy starts only with a running guest, so any later stop has an event, which starts the pause deadline.

**Cost.** A guest that does not run within 10 s is refused. One that another client has paused is resumed before the copy instead of
after it.

**Tests.** `test_a_stopped_guest_is_resumed_before_its_memory_copy`, `test_a_failing_write_is_retried_without_an_error_event`
