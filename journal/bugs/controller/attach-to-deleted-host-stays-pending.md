# An attach to a deleted host stays pending

`host delete` accepts a host that is down and has no recorded group, which holds after an unanswered open. Each later attempt of the pending `disk attach` failed to find the host, and stayed pending.

Rejecting it at that point would be wrong: a deleted host may only be paused, with the request in its socket. The attempt now first withdraws the open in the ownership log,
by a new epoch of the owner or by a detachment. If the open may have ended an earlier owner, a rejection would be false, so the command stays pending and names `disk detach`.

The tests are `PendingAttachmentIsRejectedOnceItsHostIsDeleted` and `RejectedAttachmentDoesNotRunWhenItsDeletedHostResumes` in `CommandOutcomeTest`.
