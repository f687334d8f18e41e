# A superseded incoming attach creates its export

The request of `disk attach --incoming` waited in the socket of a paused host. The controller removed the unanswered export from the group's record, so a later
`disk detach` sent that host nothing, succeeded, and superseded the attach. The host then resumed and executed the request.

An open that acquires a disk is withdrawn by a record in the ownership log. An incoming open takes no ownership, so only a later generation at the host withdraws it.
The group now stores `unanswered_incoming_hosts` before the request is sent. A detachment ends the ownership at once, but stays pending until each of them has answered a close, or is deleted.
Closing the export when the host returns would need no wait, but the export would exist for a moment after the attach was superseded.

`host delete` counts as the operator's statement that the host has stopped. If it was only paused, the read-only export can still appear, and the controller lists it.

The test is `CommandOutcomeTest.SupersededIncomingAttachmentCreatesNoExport`.
