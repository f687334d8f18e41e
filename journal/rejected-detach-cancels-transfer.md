# A rejected detachment cancels a transfer

`detach_disk` cancels the disk's transfer first. If the owner then cannot flush, the controller withdraws the close and rejects the command, although the cancellation was an effect.

Reporting that error as pending would not be enough. The command claims the group only after the transfer has ended, so an attempt after a failover or a timeout
does not know about the cancellation, and may still reject. A fix must store the claim with the cancellation, but the claim's scope depends on the owner that the transfer leaves.

The test is `CommandOutcomeTest.RejectedDetachmentCancelsNoTransfer`.
