# sqlite3_interrupt did not end a wait for the store

**Found by:** a model testing the extension.

**Symptom:** During a store stall, an interrupted statement continued for 60 s.

**Cause:** SQLite sets a flag that it checks between calls of the VFS, as with a stalled local disk.

**Fix:** During `xLock` and `xRead`, `InterruptWatch` is the cancellation check of the waits that a node's timeout ends. It calls
`sqlite3_is_interrupted` through the host's table of routines, since the extension is built with the headers of 3.40.1. The call then
returns `SQLITE_INTERRUPT`.

A failed read ends its transaction, because SQLite can ignore its error. An interrupted query does not. So the wait continues for
0.5 s, and an interrupt beside a healthy store behaves as before. The flag of an earlier interrupt stays set until the next
statement, so a call without a running statement, as in a backup, ignores a flag that is already set.

**Cost:** An interrupted query whose read takes over 0.5 s more now fails its transaction's later statements.

**Open:** SQLite 3.40 has no such function. A nested prepare reveals the flag, but only on the connection's thread, and the check also runs
on others. A commit, the open, and the first write's read of the store's clock, which has a timeout of seconds, are not interrupted.

**Tests:** `test_interrupt_ends_stalled_read`, `test_interrupt_during_short_read_keeps_transaction` and `test_earlier_interrupt_ends_no_backup`.
