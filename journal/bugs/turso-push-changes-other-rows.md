# A push of @tursodatabase/sync changed other rows than its own, or changed them twice

Found by models testing the clients, reading the client's source, and replaying users' reports. One cause: the push ran as ordinary SQL. The design is in [turso-push.md](../turso-push.md).

| Reports | Symptom | Fix |
|---|---|---|
| `push_cascades_upsert`, `push_deletes_child_rows`, `turso_push_cascades_replace` | `REPLACE` of a parent arrives as `DELETE` and `INSERT`, and deleted its child rows | [Refused](push-takes-reused-rowid-for-replace.md) |
| `push_refuses_child_before_parent` | A valid transaction could never be pushed | Keys are checked at the commit |
| `test_turso_push_repeats_trigger` | A trigger's rows were saved twice | Refused, unless the trigger is idempotent |
| `push_applied_twice` | A resent push was applied again | An equal position succeeds without a change. A lower or overlapping one is refused |
| `push_undoes_restore`, `restore_undone_by_replica`, `turso_push_undoes_restore` | A restore rolled the client's position back, so it repeated acknowledged changes | The manifest keeps the position |
| `pull_loop_repeats_pushes` | 10 inserts beside a long poll gave 55 rows | That long poll is refused |
| `push_drops_key_update`, `push_loses_key_update` | An update of a text key, or a change of a row with a NULL key, succeeded and saved nothing | Refused |
| `push_changes_other_row` | In a table without a primary key, the replica's rowid selected another row | Refused |
| `data_token_cannot_push`, `turso_push_refuses_data_token` | The client's `CREATE TABLE IF NOT EXISTS` was refused | Exactly that text is allowed |

A refused change blocks the replica's later ones, so each error names a way forward, and the tests take it: the option `transform`, which has the old row, or a pull, which drops the change.

**Bugs of the fix.** A model ran 1,807 random pushes against SQLite. After an upsert and a rename of a parent, the upsert's `DELETE` still cascaded, so only a key's last removal now
counts. The triggers of a cascade were not analyzed, and wrote their rows twice. `REPLACE` still fired `DELETE` triggers. [Further bugs](turso-push-misjudges-effects.md) replaced that design.

**Cost.** The median `push()` of one row on a store without latency took 6 ms as before with 6 tables, and 10.6 ms instead of 6.1 to 7.3 ms with 301 (two runs of 60). A trigger that inserts or counts needs a `transform`. A table without a primary key accepts only inserts, also from its only
writer. Each push closes its connection. The manifest grows by about 57 bytes for each replica that has pushed.

**Still failing.** `turso_push_refuses_cascaded_update` gets the refusal of a changed key, because the client never sends the old key. It could be guessed from the child rows that
precede it, but `UPDATE posts SET author = 'b' WHERE author = 'a'; UPDATE users SET name = 'b' WHERE name = 'c'` sends the same batch, and would rename the wrong user.

**Open.** In each case a valid program sends the same requests, or the node gets none.

| Test | Problem |
|---|---|
| `test_pull_that_overlaps_push_repeats_it` | `pull()` beside `push()`, without a long poll |
| `test_divided_push_repeats_trigger` | The client ends a transaction after each statement of a trigger, so the threshold sends its row alone, as a direct write. |
| `test_pushed_upsert_fires_insert_trigger` | An upsert that assigns an integer key is sent as `REPLACE` is. |
| `test_push_keeps_old_row_of_key_changed_by_upsert` | The batch has only the insert of the new key. |
| `test_push_overwrites_row_with_same_automatic_id` | An insert and an upsert are the same statement. |
| `test_client_cannot_encode_change` | The client fails on an update of an integer key, sends `null` for infinity, and sends no columns for a table that it has since renamed. |

**Tests.** `tests/regressions/clients/test_turso_push.py`, and `src/server/query/turso_push_test.cc`.
