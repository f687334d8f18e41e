# No VM started from a base image on a pool of more than 8 servers

**Found by** model-run tests of 0.3.0.

**How it showed.** With 9 servers and an image of 64 MiB, `disk attach` and `vm create` failed with "invalid volume layout". Replaced servers count too, so a smaller
pool could reach that state.

**Cause.** The controller spreads an image over up to 32 logs, but a host's `validate_layout` applied the limit of a disk, 8, to it. The two limits were in
different libraries. Every test and scenario had at most 8 servers or a small image.

**Fix.** Both limits are in `src/protocol/limits.h`, and the validation takes the one of the volume's kind. `scenarios/kiwara.toml` has 40 servers.

**Cost.** None. A host of 0.3.0 still refuses such disks, so a pool with more than 8 servers must skip that release.

**Tests.** `tests/integration/storage/test_large_pool.py` drains clones of a sparse image of 20 GiB on 40 servers, and opens such a pool of 0.2.0 and of 0.3.0.
