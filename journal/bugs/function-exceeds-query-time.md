# A write exceeded `--max-query-time` inside one function

Found by a model testing the per-tenant limits: `frontend/short_function_exceeds_query_time`.

**Symptom.** Under a limit of 5 ms, a write that spent 55 to 71 ms inside one SQL function was saved.

**Cause.** SQLite's progress handler counts instructions, and the watchdog first checks a request after 50 to 100 ms.

**Fix.** The session checks the limit at the last point where it can still roll back: in SQLite's commit hook, and after
a write that leaves its transaction open. Like the other checks, this one is skipped within 2 ms of the previous one.
A read that has ended keeps its result, since an error would save neither time nor data.

**Cost.** A write reads the clock once more. The check also charged a short write for its wake, which was
[a regression](setup-counts-as-query-time.md).

**Test.** `test_write_in_one_function_obeys_query_time` in `tests/regressions/nodes/test_limit_enforcement.py`.
