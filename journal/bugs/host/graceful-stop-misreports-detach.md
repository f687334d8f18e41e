# A detachment that a graceful stop interrupted said that the disk had left the host

**Found by** a model's reading of the code. It has no script; the simulation reproduced it.

**How it showed.** `disk detach` failed with "the group left the host during the request", although the next daemon exported the disk again.

**Cause.** Every call that a group cancels had that one error.

**Fix.** A call that the daemon's stop cancels, also a press of the power button, says that the host is stopping and can be repeated.

**Cost.** None.

**Test.** `UnansweredCommandTest.DetachmentThatAGracefulStopInterruptsNamesTheStop`.
