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
| Which tables does a statement use? | Those of its bytecode, from `EXPLAIN`, at each run | The authorizer. It gives a view and a common table expression the same context, and its calls depend on which columns are named |
| Do views and triggers have their creator's rights? | No. The token lists their tables | The bytecode does not say which cursor belongs to a view |
| Is that check cached? | No | SQLite recompiles a statement after `PRAGMA foreign_keys`, which can add a cascade |
| What does an unknown key cause? | One read of the key set in 5 s, for which HTTP requests wait on a share of their own | A read on the thread that routes requests |
| How is the size limit of a signup applied? | In the manifest write that creates the fork | A second request, before which a crash leaves a tenant without a limit |

Refusals of valid and invalid tokens have separate limits, so that a flood from anyone hides no misuse of a real token.

## Not measured

The CPU time of the table check.
