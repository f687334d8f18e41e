# An attach to a deleted host stays pending

`host delete` accepts a host that is down and has no recorded group, which holds after an unanswered open. Each later attempt of the pending `disk attach` fails to find the host,
and stays pending. Meanwhile `disk delete`, `disk transfer` and `vm create` refuse the disk. `disk detach` supersedes the command.

Rejecting it at that point would be wrong: a deleted host may only be paused, with the request in its socket. A fix must first withdraw the open in the ownership log,
as a detachment does, or refuse the deletion while a command on that host is pending.

The test is `CommandOutcomeTest.PendingAttachmentIsRejectedOnceItsHostIsDeleted`.
