# The feeds waited for unrelated work

Found by a model testing the feeds: `feeds/hint_write_stalls_fleet_feed`, `feeds/command_exit_delays_fleet_feed`,
`feeds/head_write_limit_delays_readers` and `feeds/filtered_follower_gets_no_keepalive`. The last two rows were known issues.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No entry for 30 s while the store refused another tenant's prefix, or during a command's last compaction | Records were stored by the task that also writes hints, and that task ends before the compaction. | The recorder has a timer of its own until the engine's destruction. It costs one thread. | `test_throttled_tenant_delays_no_other_feed_entry`, `test_compaction_of_command_delays_no_feed_entry` |
| A follower with `tables` got no keepalive | Each commit restarted the 10 s, also one without a line. | They count from the last byte. | `test_filtered_follower_gets_keepalive` |
| With one write a second to a key, three readers were up to 19 s late | Obsolete writes of the head were retried, and used up the limit. | Each retry follows a read of the head, and a throttled reader returns another collector's head. | `ThrottledReaderReturnsTheHeadOfAnotherCollector`, `test_key_write_limit_delays_no_feed_reader` |
| A first read took 5.7 s with 200 records on a throttled store | The reply also waited for their deletion. | A node deletes in the background, and a command waits at most 1.5 s. The reads of a backlog remain. | `SlowDeletionsDelayNoReader` |
| A node took 12 s to exit while it collected | Its exit joined the collection. | The collection is a task of the engine, whose requests the exit cancels. | None; the cause and the fix are from reading. |

**Failed attempt.** Reading the head only after each second of retries left lags of 5.0 to 13.7 s, because the retries within that second still
took the limit. Without those, but with further attempts or `has_more` after a conflict, a reader continued until its own write succeeded, for up to 11 s. The lags are now at most 3.5 s in three runs. Tested with the rig's limit, not with R2.
