# A full-text index of real numbers went stale after its import

Found by a model testing known limitations. Report: `known/fts_real_numbers_unchecked`.

**Symptom.** After an update on a node, a search still matched the row's old number.

**Cause.** SQLite 3.40.1 indexes `0.1 + 0.2` as `0.3`, and 3.54.1 deletes the tokens of
`0.30000000000000004`.

**Fix.** Import looks for such numbers in each external-content table. If the index passes FTS's own check
with 15 digits and fails with 17, it is rebuilt in a copy of the file. If it fails both, the application
may index only some rows, so import only warns.

**Cost.** A scan of each content table in every import and update. With such numbers, a copy and two checks.

**Remaining.** Contentless tables have nothing to compare. Hosts before 3.52 and nodes that write the same
table still disagree, as two stock libraries do; a check would have to tokenize the table after each
change of writer.

**Tests.** `test_fts_real_numbers_unchecked`. `test_full_text_reals_in_contentless_table` and
`test_full_text_reals_of_older_host` are expected failures.

A model testing this fix found `full_text_reals_in_own_content`: it omitted tables that store their own content,
and numbers that a content view converts to text. Import now hashes the indexed text of both kinds of table with
15 and with 17 digits, which costs two scans. A table with its own content is always safe to rebuild.
`test_full_text_reals_in_own_content` shows it.

The same model found two more, each with the test `test_NAME`:

- `complete_full_text_not_rebuilt`: the versions round the 15th digit of some numbers differently, so FTS's check
  called a complete index incomplete. Import now compares its tokens with those of a rebuild with 15 digits, and only
  the first 8 digits of each. That costs a second rebuild. If the difference is in a shorter token, as with trigrams,
  import still only warns.
- `full_text_check_refuses_import`: a content view that failed on a row, or reached the CPU limit, made import refuse
  a valid file. It now warns, and keeps that index. Each affected table gets its own copy of the file.

A model testing this fix found `partial_full_text_index_rebuilt`: without `detail=full`, or with another language than 0, the
token hashes were empty, so a partial index counted as complete. The first now counts documents, and a table with
`languageid=` gets only the warning. The test of that name shows it.

## Discarded attempts at the remaining cases

- 15 digits on every connection, by `SQLITE_DBCONFIG_FP_DIGITS`. Both tests still failed, and so did an update of a
  new table: FTS5 deletes a copy of the value, which has no connection and so always has 17 digits.
- The check and rebuild of import before each write, if the header's last writer is older than 3.52.
  `test_full_text_reals_of_older_host` passed, but a host's update of a node's row still left its token. And each such
  write read all full-text content, also without any real number: 1.4 to 1.7 s instead of 0.7 to 0.8 s for 216 MB
  (three runs, CLI, `reference` profile). That includes the first write after each import of an older file.

A contentless table cannot be converted: the reals `0.3` and `0.1 + 0.2` leave the same tokens, and no value.

## Recomputed text

A model that tested the fix found `recomputed_text_breaks_full_text`: a search missed a row whose `STORED` text
column import had recomputed. That text is the same with both digit counts, so its full-text table was not checked.
[The recomputation now rebuilds it](index-check-omissions.md). `test_full_text_index_matches_content` shows it.

## Rebuilds of correct indexes

A model testing the operator's tools found these, each with the test `test_NAME`:

| Report | Cause | Fix |
|---|---|---|
| `import_keeps_formatted_tokens`: an index of `printf('%.2f', amount)` was replaced | Any `round` in the content table made all numbers compare as equal | The rounding must reach an indexed column that no trigger formats, and the tokens must differ in more than padding zeros |
| `import_keeps_partial_full_text_index`: omitted rows were added | FTS5 accepts `cont=t` for `content=t` | Abbreviations count |
| `upload_accepts_large_full_text_value`: status 500 | The scan read unindexed columns, and a lack of memory counted as an I/O error | It omits them, and warns at the memory limit |

The first fix is lexical. Beside a content view that rounds, or an indexed rounded column, an index that differs from the content in
other digits is still rebuilt. Telling those apart would need the older SQLite's rounding for each row.
`test_import_rebuilds_custom_index_of_rounded_content` is expected to fail.

A model testing these fixes found indexes that kept old tokens without a warning, each with the test `test_NAME`:

| Report | Cause | Fix |
|---|---|---|
| `import_skips_rounded_full_text` | Any `round` in a trigger counted as formatting | A call in a condition, or one that repeats the column's, does not |
| `import_skips_renamed_rounded_column` | A view's column list renamed the columns of `*` | All of them then count as indexed |
| `import_trusts_colliding_checksum` | `integrity-check` accepted two rows with the same change of a digit | The tokens of rounded content are also compared with those of a rebuild |

Import again checks every table whose content has a rounding call, so a differing index that the lexical rules miss gets a warning.
`test_trigger_call_hides_rounded_full_text[other_column]` is such a case, and is expected to fail.

**Cost:** a discarded rebuild of each correct index of rounded content, and a warning for a formatted one.

A model testing that change found two more, each with the test `test_NAME`:

| Report | Cause | Fix |
|---|---|---|
| `unrelated_rounding_call_rebuilds_full_text` | `round` in a `CHECK` selected the table, and a custom index that agreed with the content in 8 digits was rebuilt | A rebuild is kept only if the indexed text is rounded or depends on the digit count. Otherwise import warns |
| `import_ignores_differing_tokens` | With colliding checksums, an index that differed in other tokens than numbers counted as current | Import warns, as it does without a collision |

**Cost:** two more scans of a rebuilt table's content.

## Since 0.4.0

These rules are deleted, and [the operator decides](../full-text-import.md). The tests that were expected to fail pass with a choice, or compare with a local file.
