# One scope for queries, history requests and jobs

**Problem.** `QueryRunner::RunPipeline` enforced about ten rules, and `HistoryRequest` and `JobWorker::RunItem` each had
another subset. A model's design review found nine bugs in those two, each a missing rule.

**Decision.** `RequestScope` has the only copy of: the refusal under memory pressure, both quarantines and the crash
record, the admission ticket, the token check, cancellation, the deadline, the end of a drain, preemption, and the release
of the CPU slot around a send or a wait for memory. `QueryWatch` keeps what only queries have: the operator's
cancellation, the query time, and the stall of an offloaded read.

| Question | Options | Choice |
|---|---|---|
| Who holds the memory account? | The scope, or the HTTP exchange | The exchange. A buffered reply waits for its client without a thread, after the scope has ended. `ClientConnection::SetResponse` also charges any body that its handler has not. |
| Does a follower keep its scope while it waits? | One scope, or one for each set of commits | The latter. An idle follower would otherwise count as a running request, delay each drain, and be blamed for crashes in other threads. |
| Where does a streamed reply check its token? | In the scope, or in `HttpExchange::StreamResponse` | The latter, so that exports and later endpoints get it without code of their own. The scope checks only revocation: a forwarded query has no token, and one that outlasts a short-lived token should finish. |
| Does the scope cancel every wait of a query? | Yes, as for jobs, or only those that its `StatementWatch` ends | The latter, as before. The wait for a commit's outcome must not end early. |
| How is a past version's memory bounded? | The history pool for the snapshot's life, the request memory for all of it, or both | The pool during the replay, whose size is unknown in advance, and the stream's account afterwards. An idle stream in the pool would block restores, and the replay's estimate of 36 MiB exceeds a stream's limit at 256 MiB. |

**Tokens.** `CheckTokenValidity` decides. A revocation waits at least 5 s after its write. So a check each second against
a manifest that is at most 2 s old ends all work before `revoke` returns, without a message to any node. The owner needs no
store request. Another node sends one conditional GET in 2 s for each database that has such work.

**Cost.** A warm lookup with a token took 15.8 and 16.1 µs of the node's CPU time, against 15.9 and 15.9 µs in 0.4.0. These are the medians of
40 alternating runs of 20,000 pipelined requests, for two nodes of each build on a shared machine, where single runs took 14 to 24 µs.
