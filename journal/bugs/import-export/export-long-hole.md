# An export failed in a long hole

**Found by** an independent test of imports and exports, model-run.

**How it showed.** The export of a sparse image of 15 TiB failed after 5 minutes, and ignored the first Ctrl-C meanwhile.

**Cause.** The controller sent nothing until it had found 16 windows with data. The client checks its timeout and interrupts only between
messages.

**Fix.** The scan stops once a second to send what it has, and an empty chunk with its offset.

**Cost.** Programs that call `ExportVolume` receive chunks without data. The scan is as slow as before.

**Test.** `LongExportTest.ReportsItsProgressThroughALongHole`
