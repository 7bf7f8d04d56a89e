# On a node, a statement succeeded after a refused allocation or an interruption

- **Found by** models testing the limits and the known caveats, and reviewing the code:
  `limits/overload_wrong_answer`, `review/memory_limit_stores_null`, `known/cancelled_rtree_write_commits`.
  The same check completes the fix of `clients/integrity_check_store_error`,
  `history/integrity_check_reports_outage` and `reads/integrity_check_reports_read_error`.
- **Symptom:** near a memory limit, Geopoly returned or stored NULL. A cancelled `INSERT` saved one R-tree row
  of an open transaction. `integrity_check` reported a failed read as damage.
- **Cause:** `SqlSession` trusted SQLite's result code, and parts of SQLite continue after a failure.
- **Fix:** `FailStatement` is called inside the refused allocation, and when an interruption is first seen. It
  sets the VFS's transaction error, and a commit hook for temporary tables. The session checks for that error
  after each prepare and step, reports it instead of SQLite's result, and rolls the transaction back.
- **Rejected:** a check after the step alone. The commit is saved by then.
- **Cost:** a query that exceeds a memory limit now ends its transaction and stream. A refusal that SQLite
  would have survived fails the statement too.
- **Tests:** `test_overload_wrong_answer`, `test_memory_limit_stores_null`,
  `test_cancelled_rtree_write_commits`, `test_temporary_table_stores_no_null_at_memory_limit`.

## A commit inside a query hid its error

A model testing the clients found `nested_commit_hides_query_error`. `SELECT optimize(t), json(body) FROM t`
on FTS4 commits while it runs. Any saved commit erased the statement's error, so a truncated result was a
success. A query now keeps its error. Test: `test_commit_inside_query_keeps_its_error`.

ThreadSanitizer found that the first version formatted its error inside the signal handler that charges stack pages. A
refused stack page now skips the handler, since the guard fails that call itself.
