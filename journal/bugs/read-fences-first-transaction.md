# A read on a node fences a command's first transaction (open)

**Found by:** a model testing the core.

**Symptom:** `coldpage sql` exits with 4 if a node takes the database over for a read during its first transaction, after it has printed a
row. The extension gets `SQLITE_BUSY` beside reads if its first transaction outlasts the 30 s that a release reserves. Nothing is saved.

**Cause:** the first commit carries the takeover, so no manifest announces the writer before it.

**Not built:** publishing the takeover after a second of the transaction. It leaves that second open, and a transaction that is rolled
back would fence other writers and slow a node's reads for a minute. Repeating a takeover that lost only to an unchanged `state_id`
would be complete, but changes the rules of ownership and needs `models/commit.pml` first.

**Test:** `test_read_on_node_fences_first_transaction_of_command` is an expected failure.
