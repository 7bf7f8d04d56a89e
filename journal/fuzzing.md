# Fuzzing and sanitizers

Stored bytes, imported files, SQL and replies are all input. `tests/fuzz` has 21 libFuzzer targets in
one program, and each makes its seeds with the product's encoders.

```
cmake --preset asan && cmake --build build-asan --target coldpage-fuzzer
tests/fuzz/run_fuzzers.sh 180 6 [TARGET...]
```

## Getting past the checksums

A mutated input fails its checksum, so a plain target tests only that comparison.

| Option | Outcome |
|---|---|
| Each target repairs the checksums | Not built. It repeats every layout in the tests, and checksums nest: frame, segment, object, manifest |
| A macro in the product that skips them | Not built. It needs its own build, and puts a switch next to a safety check |
| Link the targets with a constant `ComputeChecksum` | Chosen. One line, and the product is unchanged |

The same function hashes names, so collisions are the rule in these programs. Wrong pages are
therefore not a finding here: `damage_test` covers those, with real checksums.

## Speed

Executions a second, with AddressSanitizer and UBSan, on an oversubscribed machine:

| Targets | First version | Final | Change |
|---|---|---|---|
| `frame`, `page_decoder`, `lease`, `boot_hint`, `hrana`, `sql_text`, `s3_reply` | 11,000 to 40,000 | | |
| `log`, `page_encoder`, `btree`, `fleet_tables` | 2,000 to 7,000 | | |
| `segment`, `cache_file` | 400 to 1,000 | | |
| `join_index_*` | 30 to 70 | 80 to 250 | Read the changed leaves and one in 32 of the others |
| `manifest`, `stored_object` | 1 to 3 | 17 to 63 | One engine operation for each input instead of nine |
| `interpreter_pages` | 0.2 | 15 | Commit the changed pages instead of importing a file |
| `import`, `interpreter_sql` | 20 | 45 | |

The final figures also have `-entropic=0`: that schedule took 31% of the time of `manifest`. The last
four rows remain shallow, at some thousands of inputs in a run of a few minutes. For the interpreter,
generated SQL (`differential_test`) found a crash that mutated text did not.

## Findings

| Found by | Fault | Fix |
|---|---|---|
| AddressSanitizer, cluster tests | Two modules defined `coldpage::HttpResponse`. One's constructor ran on the other's layout, and overflowed the stack at a node's first store reply. No unit test links both | Renamed. `scripts/lint.sh` refuses a type that two headers define |
| `manifest` | A log record above the content's commit number made a compaction abort | `DecodeManifest` checks the counters |
| `fleet_tables` | Two entries for one hash hid later changes of that entry | `SizeTable::Decode` refuses them |
| The clang build | A test drew random numbers in two arguments of one call, so clang generated other queries than g++, and those showed unpredicted overflow pages | Both fixed |

After these fixes, each target ran for 150 s with no finding. The targets skip manifests
that declare more than 2,000 pages. A manifest with a valid checksum that
declares billions is slow to compact or verify, as a real database of that size is.

## In CI

The `asan` preset is also instrumented for libFuzzer, which saves a fourth build of about 1,700 CPU
seconds. CI runs each target for 10 s with a fixed seed, so that a run depends on the commit more than
on chance. `fuzz_test` checks in every build that each target still accepts its seeds.

The tests do not overlap with compilation or fuzzing, since those with real processes have leases and
timeouts. Sanitizer reports go to files, because a test that kills a node does not read its output.
