# A declined wake left a stream on a node that could not write

Found by a model that tested [declined wakes](../declined-wakes.md). It was not released.

**Symptom.** A stream began with `SELECT 1; PRAGMA recursive_triggers=1` while its placement node had a backlog. After another
client's write, the stream's own write got `STREAM_EXPIRED`.

**Cause.** The entry node ran the request, and then held a stream that could not move. It had excluded such requests only by their
statements' first token. That also missed `EXPLAIN PRAGMA`, `pragma_data_version` in a query or a view, and a `describe` of
`CREATE TEMP TABLE`. The check of the session after a request applied only if another node already owned the database.

**Fix.** That check now applies to each declined wake, so the entry node discards such a result and sends the request again. A request
that leaves stored SQL is not declined, because its stream cannot move with a large next request.

**Cost.** A request that the first token does not reveal wakes its database on both nodes.

**Test.** `test_declined_read_leaves_no_stream_on_its_entry_node` in `tests/cluster/test_declined_wakes.py`.
