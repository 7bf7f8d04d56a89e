# A limit of one write a second for each key revoked healthy nodes

Found by a model that compared the code with R2's documentation: `specs/key_write_limit_revokes_nodes`.

**Symptom.** Nodes lost their leases while tenants wrote.

**Cause.** A throttled manifest write starts a lease renewal. Four throttled attempts fit into the second
after the lease's last write, and counted as a loss of the store.

**Fix.** A throttled renewal within a second of the last known write of the lease does not count as failed.
Tested with a mock, not with R2.

**Cost.** A node whose writes are all throttled can notice that up to a second later.

**Test.** `test_key_write_limit_revokes_nodes`.
