# A superseded incoming attach creates its export

The request of `disk attach --incoming` waits in the socket of a paused host. The controller removes the unanswered export from the group's record, so a later
`disk detach` sends that host nothing, succeeds, and supersedes the attach. The host then resumes and executes the request, and the controller lists the export.

An open that acquires a disk is withdrawn by a record in the ownership log. An incoming open takes no ownership, so only a later generation at the host withdraws it.
A fix must store the hosts with an unanswered incoming open, and keep the detachment pending until each has answered or restarted. That needs a new stored field.

The test is `CommandOutcomeTest.SupersededIncomingAttachmentCreatesNoExport`.
