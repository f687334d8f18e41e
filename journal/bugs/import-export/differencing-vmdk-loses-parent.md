# A differencing VMDK was imported without its parent's data

**Found by** a reading of the import code, model-run. There is no script.

**Symptom.** A VMDK whose descriptor has a parent's ID but no `parentFileNameHint` was imported without an error, with zeros in place of the parent's data.
VirtualBox identifies a parent by `ddb.uuid.parent`. The test's files are edited images of `qemu-img`; VirtualBox itself was not run.

**Cause.** The import, like QEMU, recognized a parent only by its file name.

**Fix.** It also refuses a `parentCID` other than `ffffffff`, and a `ddb.uuid.parent` other than zeros. The error does not suggest `qemu-img convert`, which would lose the same data.

**Test.** `test_a_differencing_vmdk_without_a_parent_file_name_is_refused`.
