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
