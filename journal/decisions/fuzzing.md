# Fuzzing

## Problem

Bad input from a socket, a disk or a file must give an error and never a crash. Most parsers here are behind a checksum, a
handshake or earlier requests, which random bytes never pass. A third full build for the fuzzers would also lengthen CI.

## Inputs

The targets in `tests/fuzz` build valid messages, let the fuzzer edit a few fields by protobuf reflection, and compute the
checksums last. Disabling checksums in a fuzz build was rejected, because the ASan tests share that build. Debian 12 has no
libprotobuf-mutator. Only the scenario target mutates raw bytes, starting from `scenarios/`.

## One build for ASan tests and fuzzers

User CPU seconds of `storage_simulation_test` without the flush storm, in alternating runs on a loaded machine:

| Instrumentation | Runs |
|---|---|
| ASan and UBSan | 5.7, 6.3, 5.4, 5.7 |
| Plus edge counters (chosen) | 6.4, 6.6, 6.6, 6.0 |
| Plus all of `fuzzer-no-link` | 7.9, 8.4, 8.7, 8.6 |

Comparison tracing mainly finds magic numbers, which these targets already supply.

## First search

Each target ran for 9 to 13 minutes, partly with comparison tracing, on a machine with 2 to 4 runnable processes per core.
Edges include the simulator, libraries' templates and sanitizer checks.

| Target | Executions | Edges covered |
|---|---|---|
| `nbd` | 115,000 | 2,951 |
| `rpc` | 364,000 | 3,408 |
| `storage` | 7,600 | 25,261 |
| `host` | 14,000 | 36,560 |
| `recovery` | 11,000 | 8,747 |
| `scenario` | 1,193,000 | 3,104 |

`storage`, `host` and `recovery` start a simulated server for every input, and their coverage was still growing.

| Finding | Cause | Fix |
|---|---|---|
| An NBD export name that ends in a truncated UTF-8 sequence aborted the server, and so the host. | Debian's libspdlog exports its own copy of fmt's functions, and the dynamic linker chose it. In that copy `{:?}` fails an assertion, so every message that quotes a peer's text was affected. | libfmt is linked first. `NbdServerTest.RefusesExportNameWithTruncatedUtf8Sequence` aborts if libspdlog is loaded first. |
| A second recovery reported corruption after the first had succeeded. | The target was wrong: it declared a payload that overlapped later batch headers, which needs the secret store ID. | The target writes the payload that it declares. |

## Second search

A fixed seed does not repeat the inputs in another checkout, because the mutations depend on addresses and those on the path. A commit that had
passed in one directory therefore failed in another. A short run that passes says little: the `recovery` target had this failure in 4 of 22,500
executions, which is one run of 500 in eleven. Before a release, each target runs for at least 20 times its usual count.

| Finding | Cause | Fix |
|---|---|---|
| A second recovery reported a truncated segment after the first had succeeded. | The first start ignored an old header with an oversized list beyond the log's end. The log then grew up to that header, and the second start read its list before it compared its number. | The number is compared first. |
| A host failed the check `the release omits a record`. | A layout gave sealed positions to a disk that the host was writing, and they raised its read floor. The first guess, a cache update with a position beyond the release's final one, was wrong for this input but has the same effect. | A leader ignores sealed positions, and a destination refuses a release that ends before its read floor. |

The first input is in `tests/fuzz/regressions`, and `OwnershipHandoffTest` has the other two cases.
