# A rejected detachment cancels a transfer

`detach_disk` cancels the disk's transfer first. If the owner then could not flush, the controller withdrew the close and rejected the command, although the cancellation was an effect.

Reporting that error as pending was not enough. The command claimed the group only after the transfer had ended, because the claim's scope depends on the owner that the transfer leaves,
so an attempt after a failover did not know about the cancellation. It now stores a provisional claim before the cancellation, and replaces its scope afterwards.

The test is `CommandOutcomeTest.DetachmentThatHasCancelledATransferIsNotRejected`.
