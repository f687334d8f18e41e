# A recovery called a loss possible although etcd proved it

**Found by** an independent test of the storage side, model-run.

**Symptom.** After a controller restart, the report said "none was seen" for a detached disk whose source lacked a flushed write.

**Cause.** It compared the source only with the positions that this leader's scans had seen.

**Fix.** It also compares the stored final position. A recovery that gives that position up removes it, so that a later one does not report the same loss.

**Test.** `LostDataServerTest.LossBeforeTheRecordedFinalPositionIsCertainAfterAFailover`.
