# Who decides about a full-text index that differs from its content

## Problem

An index of external content can differ from that content for two reasons: another SQLite computed other text, or the application indexes only some
rows or other text. The first needs a rebuild, which destroys the second. The file does not say which it is.

Import guessed, from tokens with their last digits removed, from the rounding calls in triggers, and from substitutes for the functions of SQLite 3.40. That took 875 lines.
Each rule caused the next report ([real numbers](bugs/full-text-real-numbers.md), [dates](bugs/full-text-of-dates.md)), and three tests still failed in both directions.

## Options

| Option | Result |
|---|---|
| More rules | Rejected. `printf('%.1f', 0.1 + 0.2)` in an application and SQLite 3.40 leave the same tokens, so even an exact match with a rebuild of 15 digits proves nothing. |
| Always rebuild | Rejected. It adds private rows to a partial index (`test_import_keeps_partial_full_text_index`). |
| Never rebuild, and warn | Rejected. Searches then miss rows by default. |
| Compare every table | Rejected. Every partial index would need an option, although no version changes plain text. |
| Compare where a version can matter, and refuse a difference until the operator chooses | Chosen. |

A table that stores its content has only one correct index, so it is rebuilt without a choice.

## Which tables are compared

The bytecode of a `SELECT` of the indexed columns shows whether a function computes them, also through nested views and `VIRTUAL` columns. That replaces the
search of the schema's text. Other content is hashed with 15 and with 17 digits.

## The comparison

`integrity-check` alone accepts two rows with the same change of a digit (`test_import_trusts_colliding_checksum`). In FTS5 it also rejects an index that omits a row
without tokens. So the tokens are compared with those of a rebuild. `fts5vocab` lists every occurrence. `fts4aux` only counts them, so a search for each term adds its rowids,
and FTS4 must pass its checksum too. The checksum alone covers the positions in a row, and a term that the `porter` tokenizer would shorten again.

Four first versions failed:

- A seeded test of indexes that triggers maintain was refused for `order=DESC`. `fts4aux` counted 33 of 40 documents in an index of several segments, in 3.40.1 and 3.54.1.
  The trial copy is now optimized first.
- `integrity-check` ran on the source before the copy. That connection cannot create temporary files, so a view that needs one failed the import. It now runs there only if
  the copy fails, and turns that error into a warning if it passes.
- That fallback covered only the copy. A `TMPDIR` with space for the copy, but not for the rebuild, failed the import of a correct index. It now covers the whole comparison.
- FTS4 had only the counts and the checksum. Two rows that had exchanged their tokens passed both in 12 of 28 files. With the searches, the import of a 59 MB file takes
  8.3 to 9.6 s instead of 4.9 to 6.5 s.

## Cost

A file with such external content that an older SQLite wrote needs an option, where some were rebuilt automatically. A correct index of computed content costs a
copy of the file and a rebuild in each import and update, which `--keep-full-text` avoids. The manifest stores the choices, so that a scheduled update needs no change.

A 281 MiB file with a correct FTS5 index of `trim(body)`, on a busy machine:

| Command | 0.3.0 | Trial rebuild | `--keep-full-text` | `--rebuild-full-text` |
|---|---|---|---|---|
| Import | 7.1 s | 36 s | | |
| Update of one row in another table | 3.6 and 3.9 s | 32 and 33 s | 0.4 s | 12 s |
| Temporary files of that update, including its snapshot of the file | 281 MiB | 632 MiB | 281 MiB | 632 MiB |

Hashing integers without converting them to text then saved 8 to 19% in three imports of a smaller file. A list of functions that need no check, such as `trim` and `upper`,
was not added: an application can replace them, as ICU does.

**Tests:** `test_full_text_choices.py`. The earlier cases run without an option and with each, through `import_full_text`.
