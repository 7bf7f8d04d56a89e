# A push takes a reused rowid for a REPLACE (open)

Found by a model that tested the third version of [the push](../turso-push.md), in nine reports. 0.4.0 saves each of them correctly.

**Symptom.** A replica deletes its newest parent, which has one child, and inserts a row without an id. The database keeps
the child under the new parent, or does not set its key to NULL. A trigger's own `DELETE` of that child is ignored, and a
unique child key refuses the push. In 1,477 random pushes with reinserted keys, 97 were wrong only in this version. In 5,122
without them, none was.

**Cause.** The client sends `REPLACE` as the same `DELETE` and `INSERT`, and omits the row of an action with one child.
`ChildRowGuard` keeps the children of both.

**Why the fix stays.** Without it, each `REPLACE` of a parent deletes its children under the client's default settings. With it,
rows that should be deleted remain, and except for the trigger only after `PRAGMA foreign_keys = ON`. Two remedies have
not been tried: refusing each push in which the guard keeps a child, and letting a trigger's own statements pass the guard.

**Other refusals of valid pushes.** The guard reads a child's key before the push's DDL. The test for an accumulated column
takes `replace` and `CASE` for accumulations. A cascade's rows in a table without a primary key count as direct deletes.

**Tests.** `test_valid_push_is_saved_exactly` is an expected failure.
