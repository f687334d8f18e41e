# Block-status replies were not counted in an export's memory limit

**Found by** an independent test of resource limits, model-run.

**How it showed.** 64 connections that read none of their replies made the host grow by 1.5 GiB.

**Cause.** A `BLOCK_STATUS` request reserved 0 bytes, although its reply has up to 64 KiB.

**Fix.** It reserves the size of its largest possible reply.

**Cost.** Such a request waits while the export is at its limit.

**Tests.** `NbdServerTest.BlockStatusRequestWaitsForTheExportsByteLimit`
