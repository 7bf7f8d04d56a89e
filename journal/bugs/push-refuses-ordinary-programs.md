# The advice for a refused push lost rows, and ordinary programs were refused

Found by a model that tested [the previous fix](push-runs-effects-that-replica-lacks.md) with the real client. Its matrix has 340 programs: two key types, 17 edits of a todo list, and ten sets of triggers.

## The advice

**Symptom.** The guide said to skip the refused table's changes. That is usually a main table, so the next pull deleted the program's unpushed rows. The errors for a changed key advised a skip or a pull, which discard the change.
The copy began with `DROP TRIGGER`, which a `data` token cannot run.

**Fix.** An error advises a skip only for the inserts or columns that the program never writes itself, and names them. It names the copy otherwise. With a `data` token, the copy has two passes, and the second corrects the triggers' writes.

## The refusals

No rule skips a change or guesses its origin. Each one only withdraws a refusal.

| Refused | Cause | Rule |
|---|---|---|
| `REPLACE` or a reused rowid beside `updated_at`, `created_at` or a recount | Any write of a trigger counted as a difference | `ReplacementTrial` runs each reading in a savepoint, and compares the rows that the update hook reports. Two times in a trigger's timestamp column are equal |
| `position = max + 1`, and the tombstones of a cascade | A pushed change counted even without an effect | A conflict needs an `UPDATE` that changes a stored value, or an insert of a row that the database's trigger has not inserted already |
| `OR IGNORE` with `date('now')` | The trigger's statement counted even without a row | An insert counts only if the change has an indirect write |
| `coalesce(created_at, ...)`, `CASE ... ELSE completed_at END`, `DELETE` and `INSERT` of a mirror row | They counted as not idempotent | They are recognized lexically. Their pushed row precedes its cause and has an effect, so observation cannot accept them |
| A normalization beside `updated_at` | Any further write could have fired it | Only one that matches its `UPDATE OF` can |
| An upsert of a row that an `INSERT` trigger creates, beside an `UPDATE` of that trigger's table | `CanFireTrigger` took an `UPDATE` for an insert | It needs an insert |

| Matrix | Exact | Refused, exact on 0.4.0 | Refused, wrong on 0.4.0 | Wrong | Error of the client |
|---|---|---|---|---|---|
| Before | 214 | 54 | 62 | 0 | 10 |
| After | 226 | 42 | 62 | 0 | 10 |

Of 600 random programs, 544 were exact, 40 refused and wrong on 0.4.0, 16 refused and exact on 0.4.0, and none wrong.

| The remaining 42 | Why |
|---|---|
| 20 delete the newest list with its todos, and add a list | A program without foreign keys sends that batch, and keeps a todo. |
| 9 replace a row whose `updated_at` is NULL, beside its trigger | An upsert sends that batch, and ends with a time instead of NULL. If the column has a default, all 9 are saved, and so are the 3 upserts. |
| 9 replace a row beside a version, a tombstone or a counter | Another reading of that batch leaves other rows, and is among the 62. |
| 4 delete a child after `SET NULL`, beside a counter | The child's `DELETE` trigger reads the key that the action has assigned. Both readings end alike only because the parent is gone. Not built. |

**Not undone.** The rule for an upsert's `INSERT` and `UPDATE` triggers still stops 13 exact programs of the matrix and 4 wrong ones. It stays: a default removes 9 of the 13, a refusal loses nothing, and the old bug silently lost an increment of a version.
Counting NULL as a time would accept those 9 without a default, and save 3 programs with a wrong NULL. That is also how a trigger sets `completed_at` or `deleted_at`.

**Cost.** An upsert that assigns an integer key can keep its previous `updated_at`, or get a new `created_at`, as on 0.4.0. A push of 2,000 `REPLACE`s beside `updated_at` takes 668, 840 and 785 ms, against 417, 433 and 415 ms on 0.4.0, in alternating runs on a loaded machine. Only such a pair has a trial.

## Wrong rows

Now refused: an `UPDATE` that assigns only the primary key, which can be `UPDATE OR REPLACE`; a trigger's `REPLACE` with an automatic id; a key from `datetime()` or `strftime(format)`.

The others are open, as on 0.4.0. Each can be recognized, but that rule also refuses ordinary programs.

| Test | The rule would also refuse |
|---|---|
| `test_second_run_of_trigger_changes_no_row[random_value]` | Each insert beside a trigger that assigns a UUID, also if nothing has stored it yet. Running the `UPDATE` again would guess its origin. |
| `[old_value]`, `test_pushed_timestamp_fires_no_audit_trigger` | Each edit beside `updated_at` and another trigger without `UPDATE OF`, and direct writes of a normalized column. |
| `[free_row]`, `[oldest_row]` | A trigger that keeps the newest 100 rows, whose `WHERE` reads its own table too. |
| `[null_key]`, `[partial_index]` | Each statement for several rows beside `OR IGNORE`, whose rows the client partly omits. |
| `test_pushed_recount_includes_row_of_other_client` | Each push beside a recount, after another client's change of the same list. |

`test_pull_before_push_fires_no_delete_trigger` is open too. The client's pull fires that trigger on the replica, so the batch equals that of a real `DELETE` and `INSERT`.

**Tests.** `tests/regressions/clients/test_turso_push_ordinary_programs.py` and `test_turso_push_remedies.py`.

**Found afterwards,** by a model that tested this fix. Release 0.4.0 saves the same wrong rows.

- `unixepoch() + 86400` and `datetime('now', '30 days')` counted as timestamps, so an upsert lost its renewal of a deadline. Any offset now makes a deadline, except the Julian day of the epoch.
- `SET previous = name, name = new.title` counted as idempotent. A column that reads another column of its own `SET` now counts as accumulated.
- Open, without a test: a `coalesce` trigger's pushed row overwrites another client's value. A column counts as a timestamp if any trigger sets it to the time, so
  its other values, such as `version + 1`, are not compared. A trigger that copies a row and then updates it counts as idempotent.

The first two are cases of `test_turso_push_ordinary_programs.py`, which failed before the change.

Another model found eight variants of those two. Six are now refused: a qualified name, an upsert, a row value, and three ways to write a modifier. Two statements, and a
subquery, still save the wrong value. The rule also refuses idempotent triggers such as `SET title = trim(title), slug = lower(trim(title))`, which 0.4.0 saved exactly.
It was kept, because a refusal is visible and a wrong value is not. Both are expected failures. Running each trigger statement twice in a savepoint, as `ReplacementTrial` does for
readings, would replace this lexical analysis; it was not tried.
