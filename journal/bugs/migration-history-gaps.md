# Two checks of the migration history could be bypassed

**Found by:** a model testing the operator's tools. Reports: `baseline_forgets_lost_ids`,
`migration_order_ignores_other_ids`.

**Symptom:** A script ran twice after `--baseline`. A migration ran after a later one whose file was absent.

**Cause:** Marking did not check for lost ids. Records without a file were not compared.

**Fix:** Marking has that check. A record without a file counts as later if its number has the same form and is
greater.

**Failed or rejected attempts:** Comparing all ids would let one script with a date as its id block a directory.

**Cost:** Such a database needs `--allow-out-of-order`.

**Tests:** `test_baseline_does_not_hide_lost_ids`, `test_later_migration_without_file_is_noticed`.

**Second report:** a model testing this fix found `script_id_blocks_directory`: the first version compared `2030-backfill`
with `0002_b`. The form now includes the zero padding and the separator.

**Third report:** a model testing the operator's tools found `later_record_with_more_digits`: `V9` ran after `V10`, and `099`
after `100`, because their forms differed. Numbers with the same prefix and separator are now compared as the directory
orders them, unless the record's can be a year or a date and the pending one is far smaller. Test:
`test_later_record_with_more_digits`.
