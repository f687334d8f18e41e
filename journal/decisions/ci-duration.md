# The duration of the test script

**Problem.** `scripts/test.sh` took 29 minutes on 32 cores before 45,000 lines and their tests were merged, and should stay under 35. Most of its CPU time
went into parsing the same headers: once for the release build, once for the sanitizers and once for clang-tidy.

## Options

CPU time on a shared 32-core virtual machine, at a load average of 50 to 150, one run each:

| Option | Result | Decision |
|---|---|---|
| A precompiled header of the standard library, fmt and protobuf | Three typical files: 10.8 to 8.8 s, 11.9 to 10.8 s, and 4.5 to 3.3 s | Rejected: 9 to 27%, and nothing for clang-tidy's matchers |
| `-O1` on top of that | 1 to 8% more | Rejected |
| One translation unit for each target | Parsing the whole tree of `00866bfb` takes 11 minutes. Its files took 2.8 to 7.8 s each. | Chosen for the sanitizers |
| clang-tidy on those units | 57 minutes for the merged tree. File by file, the smaller tree had taken about 150. | Chosen |
| Test programs as one unit, too | With AddressSanitizer, one library already takes 2 minutes, and the controller's simulations have ten times as many files. | They use batches of 8 files. |

The release build stays file by file, so it finds missing includes and unused constants, and an edit recompiles little.

The real-process tests mostly wait. The sanitizers' builds, the linters, the models and the simulations under AddressSanitizer depend on no real clock, so
they run beside those tests at idle priority. The remaining sanitizer tests follow, because idle priority could make their timeouts expire.

## Costs

- Two files of one target must not define the same file-local name. About 45 had to be renamed.
- A static library's object now holds a whole library, so a definition that a program replaces, or that needs a linker option, has its own target or unit.
- clang-tidy's `misc-unused-using-decls` examines only a unit's main file, so it could no longer fail, and was removed.

## Result

At `3d21efdf`, from a clean clone without ccache and with the packages installed, the stages took 37 minutes together, so **the goal is missed**. Other tests shared the machine for about 10 of them.

| Stage | Seconds |
|---|---|
| Release build | 248 |
| Unit tests and seeds | 150 |
| Real-process tests | 812, beside the next row |
| Sanitizer builds, lint, models, simulations with AddressSanitizer | 588, 223, 189, 635 |
| The other tests with AddressSanitizer, ThreadSanitizer, fuzzing | 176 |

The models leave most cores idle, and need no build. They and the sanitizer builds now start beside the unit tests. That gain was not measured by itself.
