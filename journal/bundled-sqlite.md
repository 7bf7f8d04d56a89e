# Bundling a current SQLite

## Decision

The executables load SQLite 3.54.1 from `lib/coldpage/` through `DT_RPATH`, and check its version at
start. Coldpage restores three things that Debian's build had: `LIMIT` in `UPDATE` and `DELETE`,
`secure_delete`, and no lookaside buffer. An import warns of what nodes cannot run, and refuses nothing
for its schema.

## Problem

With Debian's 3.40.1, a default of `unixepoch('subsec')` stored NULL, an index on `strftime('%F', x)`
was corrupted, and one newer view made every table unreadable.

## Loading it

| Option | Result |
|---|---|
| Link statically | conda-forge has no static library, and `src/sqlite_guard` needs a shared one. |
| `DT_RUNPATH`, the linker's default | `LD_LIBRARY_PATH` takes precedence. |
| `DT_RPATH` with CMake's build path | CMake appended an empty entry, which means the working directory. |
| `DT_RPATH` with the installed path in both trees | Chosen. If the file is missing, the loader still finds Debian's, hence the version check. |

The archive's URL and checksum come from the recipe in conda-forge's package. sqlite.org was not
reachable, so that path was tested with an amalgamation generated from SQLite's tag `version-3.53.4`,
at a `file:` URL and with its own checksum. The real download has not been run.

## What the other build lost

`PRAGMA compile_options` lists `ENABLE_UPDATE_DELETE_LIMIT` in both builds, so comparing the lists
showed nothing. But the option must also be set when the parser is generated, and conda-forge's 3.53.4
and 3.54.1 both answer `DELETE ... LIMIT 1` with a syntax error. After such an error,
`src/sql/prepare.cc` rewrites the statement to `WHERE key IN (SELECT key ... LIMIT n)`, as SQLite does
internally. 1,200 random statements on six kinds of table were compared with Debian's parser. They
differ only in `UPDATE ... FROM` of a virtual table, where SQLite ignores the `LIMIT` and the rewrite
applies it. A view has no key, and remains a syntax error.

## Prefetch

`prefetch-report` on a 200 MB template of each workload, 2,237 queries in all. Each cell has the value
with 3.40.1, with 3.53.4, and with 3.53.4 after its `ANALYZE`. Planning times are from a busy machine.

| Workload | Mean rounds | Pages | kB | Planning ms | `sqlite_stat4` kB |
|---|---|---|---|---|---|
| crm | 2.00 in all | 36 in all | 129 in all | 0.9, 0.9, 1.4 | 25 |
| tracker | 2.00 in all | 26 in all | 94 in all | 1.4, 1.3, 2.0 | 41 |
| wiki | 2.11 in all | 17 in all | 63 in all | 0.8, 0.8, 1.1 | 25 |
| shop | 2.00 in all | 62, 62, 29 | 146, 146, 87 | 2.1, 2.1, 2.9 | 82 |
| chat | 2.00 in all | 24 in all | 162 in all | 1.9, 1.8, 2.9 | 66 |
| campus | 2.00 in all | 22 in all | 66 in all | 1.5, 1.2, 2.2 | 61 |

STAT4 stays on. It costs up to 1 ms and no round, because the planner binds the same values.

## From 3.53.4 to 3.54.1

3.53.4 returned no rows for two queries of SQLite's own regression tests. conda-forge's 3.54.1 has the
same functions, modules and pragmas. It no longer sets `SQLITE_DQS=3`, which is the default, so the
amalgamation's options follow. Its archive's checksum again comes from the recipe, and that path was not
run.

The change failed 18 of 201 prefetch tests: `Int64` and `Real` now have their value in P1 and P3, so the
interpreter read such literals as NULL. The diff of `vdbe.c` showed one more change that no test had
noticed: `NullRow` with a P2 clears the flag.

## The schema check

Refusing a file would break those that only the extension's host reads, such as one with a vector
table. Loading the schema finds too little: SQLite resolves functions, collations and modules when a
statement uses them, FTS5 loads its tokenizer at the first search, and a read-only connection drops
`CHECK` constraints. So the check compiles statements for each object, and defines each missing
function as a placeholder to find the next one. An import of 10,000 tables took 2.3 s of CPU time,
against 2.1 s in release 0.1.0.
