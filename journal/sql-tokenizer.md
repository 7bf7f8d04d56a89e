# One SQL tokenizer

## Decision

`src/sql/tokenizer.cc` follows the rules of SQLite's tokenizer, and all code that reads SQL uses it. A
pipeline's statements are analyzed once, and the result only routes and schedules them. FTS5 `MATCH`
expressions are not SQL (`title:word` would hold a parameter), and keep a scanner of a few lines.

## Problem

Three tokenizers each had their own rules. None skipped U+FEFF, so a write could count as a read. One
did not skip comments in a virtual table's arguments. The `END` of a trigger counted as the end of a
transaction.

## Options

SQLite exports no tokenizer. `sqlite3_complete` finds only the end of a statement, and preparing needs
the schema, which routing does not have.

Ours was compared with `sqlite3GetToken` of 3.53.4, compiled into a test program: 20 million random
texts gave the same 78.9 million tokens, by kind and extent. The fuzz target `sql_text` keeps comparing
statement ends, malformed tokens and effects through SQLite's public interface. It found that the
arguments of a virtual table can hold semicolons.

## Cost on the warm path

The first version tokenized every statement to its end, also for the cost class, which only a cold
database needs. Instructions in `HranaEndpoint::HandleRequest` for a point lookup, by Callgrind, as the
mean of 3,000 requests that include the cold one:

| Build | Instructions |
|---|---|
| 0.1.0, with SQLite 3.40.1 | 31,990 |
| Every token is analyzed | 40,100 |
| **The cost class is estimated at a wake, and a single `SELECT` ends at its first token** | 34,750 |

A node resumes after a fault in its protected stack, so Valgrind needs
`--px-default=allregs-at-mem-access --px-file-backed=allregs-at-mem-access`. Without them, one run
crashed; with them, none of four did.
