# Replies, schemas, past versions and job rows were in no memory budget

Found by models reviewing the design and testing limits, commands and the request path.

**Symptom.** A node reached two to four times its `--memory-limit`. Followers also lost their connections while it had
free memory.

| Scripts | Cause | Fix |
|---|---|---|
| `review/replica_reply_memory`, `limits/replica_sync_replies_not_counted` | The account ended before the reply was sent. | It is the exchange's. `ClientConnection::SetResponse` charges any other body. |
| `review/past_version_memory` | Only bulk operations reserved memory for a replay. | `LoadFoundVersion` waits for the history pool. The stream or the history request is then charged for the log. |
| `review/follower_schema_memory`, `limits/follower_schema_not_counted` | `VersionDiffer` kept copies of the schema. | They are charged. A waiting follower keeps at most 256 KiB of schema, and as much of layouts. |
| `limits/followers_disconnected_for_memory` | A commit woke all followers, each reserved 8 MiB, and a refusal ended the response. | Followers take turns within a quarter of the request memory, and a begun response waits for memory. |
| `review/job_row_memory`, `operator/fleet_query_exceeds_memory_limit` | Rows were held also for a discarding sink, and otherwise four times. | Discarded rows are not held. The others are encoded once, and charged until the reply is sent. |
| `frontend/forwarded_replies_not_counted` | A failed charge of a write's reply was ignored. | One reply can exceed the share, after which writes are refused before they are sent. |

**Cost.** Replays of archived versions wait for each other: three run at a time with the default limit, and one at 256 MiB.
A follower of a schema above 128 KiB reads it twice for each commit. The large reply of a write that was forwarded before
its database exceeded its share is discarded, and the client gets `COMMIT_OUTCOME_UNKNOWN`. A fleet query's result needs
three times its size, so the 50 MB of the script get `LIMIT_EXCEEDED` at 256 MiB, as a client's query does.

**Failed attempt.** At first every job item that was refused memory failed and was repeated. Eight large ones then refused
each other for 94 s. Now one of them waits, while the others release their memory. A result above the share then waited in
vain for over 160 s, because the budget refused it before its own limit did. So a result has a limit below the share.

**Not counted.** The archive leaves that a feed reads ahead, a schema during its first read, and replies inside a
multiplexed connection before their request accepts them. The number of running requests bounds each.

**Tests.** `tests/regressions/nodes/test_history_and_job_memory.py`, and `check_memory` in
`tests/cluster/test_request_scope.py`.
