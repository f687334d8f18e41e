# The reported pause ended before the guest ran

**Found by** an independent test of guests, model-run.

**How it showed.** With the destination's QEMU frozen just before its `cont`, a stop of 6,880 ms was reported as 2,501 ms.

**Cause.** The source ended the pause when storage showed the `RESUMED` record, which precedes the resume.

**Fix.** Each commit request states the pause so far. The destination adds the time until its guest runs. If the source has
not seen the resume, the controller asks the destination for that figure.

**Cost.** Such a migration stays `pending` until the destination resumes or is down, for at most 30 s. Two optional protocol
fields. The source's log and metrics keep its own figure.

**Tests.** `PauseTest.ReportedPauseIncludesASlowResumeAfterTheCommit`
