# Build time

## Problem

`make demo` and `make test` must be usable on 2 cores. A full build had 438 steps, and most of the
time of each went to the same headers: protobuf, fmt, spdlog, CLI11, Boost and GoogleTest.

## Options

CPU time of one full build with tests, without ccache, with 8 jobs on a shared machine:

| Option | CPU minutes | Notes |
|---|---|---|
| One object for each file | 26.6 | Kept as the `incremental` preset |
| Unity build, 16 files a batch | 9.9 | Chosen for `make` |
| Precompiled headers | Not built | They save parsing but not instantiation, and clang-tidy cannot read GCC's |

The unity build needed 17 file-local names to become unique. Two files stay outside it, because test
programs replace them at link time: `test_main.cc` and `checksum.cc`. clang-tidy and the mutants need
a compile command for each file, so they use the `incremental` preset.

## CI time

With the regression tests, CI took 35 minutes on 32 cores without a compiler cache. The sanitizer
builds compiled each file by itself to detect a missing include. clang-tidy detects that too, so they
became unity builds. The MinIO tests now follow the ASan tests instead of the longest sequence of
stages. No check was removed, and as before at most four test stages run at once.

By version 0.4.0, CI took 28 minutes again. Its first phase took 12 minutes, of which the last 5.5 only waited for clang-tidy. The linters now
continue beside the tests, under the idle scheduling policy, and must end before the load tests.
