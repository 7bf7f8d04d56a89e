# Public keys, limited tokens and the audit log

## Problem

Every node held the secret that signs tokens, all operators shared one token, and a database token allowed all SQL. A dump and a refused token left no record.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How are signatures verified? | OpenSSL, which is already linked. The key's type selects the algorithm | Debian's JWT libraries: three lack EdDSA, and the fourth adds GnuTLS |
| How does a token state a limit? | A new value of `access` for each kind, so that 0.3.0 refuses the token | A further claim beside `rw`, which an old node ignores |
| How does a forwarded request keep its limit? | A header field, and only in a store that fences old releases | A check of the owner's version: it can change after the check |
| Which key signs admin tokens? | `COLDPAGE_TOKEN` | The JWT key. After an upgrade, every backend that holds it could have purged databases |
| Which tables does a statement use? | Those of its bytecode, from `EXPLAIN` | The authorizer. It gives a view and a common table expression the same context, and its calls depend on which columns are named |
| Do views and triggers have their creator's rights? | No. The token lists their tables | The bytecode does not say which cursor belongs to a view |
| Is that check cached? | Yes, with the prepared statement, until SQLite recompiles a probe of the schema table. It does so for a new schema, and for `PRAGMA foreign_keys`, which can add a cascade | A check at each run: see the cost below |
| How does the schema stay the same from the check to the step? | For a write, the probe stays open, and so keeps the version and the writer lock | An authorizer that refuses recompilation: SQLite also recompiles for bound values. An enclosing transaction: it changes `OR FAIL` and the errors of a commit |
| What does an unknown key cause? | One read of the key set in 5 s, for which HTTP requests wait on a share of their own | A read on the thread that routes requests |
| How is the size limit of a signup applied? | In the manifest write that creates the fork | A second request, before which a crash leaves a tenant without a limit |

Refusals of valid and invalid tokens have separate limits, so that a flood from anyone hides no misuse of a real token.

## Cost of the table check

The schema has 180 tables with two indexes each. One request runs a statement 1,000 times in a transaction. These are the CPU microseconds for each statement, as the range of three requests on a busy machine.

| Statement | `rw` token, in both builds | `tables`, checked at each run | `tables`, cached |
|---|---|---|---|
| Lookup of a row | 1.9 to 4.2 | 98 to 100 | 1.9 to 3.7 |
| Update of a row | 2.1 to 6.4 | 86 to 102 | 3.9 to 4.7 |
| FTS5 search | 2.9 to 4.4 | 104 to 110 | 2.6 to 3.7 |

A connection still reads the schema table once for each schema, and compiles each new statement a second time.

## Bugs of the first version

A model that tested it as a user found these. The tests are in `test_token_limits.py` and `test_audit_log.py`.

| Bug | Fix |
|---|---|
| A write that waited for a migration's lock was checked against the old schema, and ran against the new one. A new trigger then emptied an unlisted table. | The open probe |
| Two tokens with the same `iat` shared the cached reply of an idempotency key, with the rows of an unlisted table. | A reply also needs the same limits |
| A `data` token could store rows that violate a `CHECK`, and create the statistics tables through `pragma_optimize`. | The authorizer refuses both |
| An insert with `AUTOINCREMENT` could read `sqlite_sequence` through a view, and was refused if it had that name as a string. | The bytecode decides, not the text |
| `PRAGMA defer_foreign_keys = ON` before `BEGIN` had no effect, because SQLite resets it at the end of `EXPLAIN BEGIN`. | `BEGIN` and `SAVEPOINT` are not checked |
| An admin token was accepted with a `COLDPAGE_TOKEN` of under 32 bytes. | A short secret verifies no token |
| A WebSocket's `hello` left no record if its token was revoked or for another database. | The routes record both |
| With a named pipe without a reader as the audit log, a refused token blocked the thread that routed its request. | The file is opened without blocking |

Functions, `EXPLAIN` and integrity checks [were added later](bugs/tables-token-exceeds-claim.md).
