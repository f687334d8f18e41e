# An empty `--kernel` or `--initrd` aborted the command line

**Found by** an independent test of the command line, model-run.

**Symptom.** `vm create --kernel ''` ended with SIGABRT instead of a usage error.

**Cause.** These two options accepted any text, and `std::filesystem::absolute` throws for an empty path or a deleted working directory.

**Fix.** They refuse an empty path, as the other path arguments do, and one that cannot be made absolute.

**Test.** `test_an_empty_boot_file_path_is_a_usage_error`.
