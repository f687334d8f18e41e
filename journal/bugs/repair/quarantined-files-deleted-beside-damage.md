# Quarantined files were deleted although they had the only intact copy

**Found by** an independent test of the storage side, model-run.

**Symptom.** A server of version 0.1 was rolled back and took a new ID. Its replicas were rebuilt from corrupt copies, and its former directory was then deleted as
"quarantined data that no log needs". The files of a replaced engine were deleted in the same way.

**Cause.** The controller released the files once the replicas existed again, also if those had lost sectors.

**Fix.** It keeps a former ID's directory while any log is damaged, and a replaced engine's files while a replica of that server is.

The sectors still read as `EIO`, so the reproduction still reports them. No server opens those files, and a sector of a rolled-back 0.1 replica may be a lost branch's write.
The case needs every other copy to be lost or corrupt as well.

**Cost.** The files occupy their space until the damaged sectors are overwritten, or the operator deletes them.

**Test.** `LostMemberTest.DataThatVersion01QuarantinedIsKeptWhileALogIsDamaged` and `QuarantineRecoveryTest.FilesOfAReplacedEngineAreKeptWhileARebuiltReplicaIsDamaged`.
