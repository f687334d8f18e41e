# An operator could load a host's TLS key into a guest

**Found by** an independent test, model-run.

**How it showed.** `vm create --initrd` accepted the path of the key.

**Cause.** Every regular file was a valid boot file.

**Fix.** The host refuses PEM private keys, the files of `/proc` and `/sys`, and private files in a daemon's directories, also through
links. An allow list would have stopped existing VMs from restarting, so `docs/security.md` states what stays readable.

**Cost.** A kernel inside a daemon's directory needs group or world read permission.

**Test.** `tests/unit/qemu/boot_file_test.cc`.
