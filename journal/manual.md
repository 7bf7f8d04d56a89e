# The manual

## Problem

The manual had about 67,500 words, by `wc -w`, in 37 pages of one directory, without a tutorial or a glossary. Of five ordinary questions, it answered one directly.
It was rewritten as a tutorial, concepts, one guide for each task, a reference and internals. The rules that only a maintainer needs moved to notes beside
the source. The aim was 32,000 words without the loss of a fact. The result has about 49,000, so that aim was missed.

## A trial from the package

A model that had read no source, test or journal entry used only the manual in the Debian package of 0686fdfb, which it extracted without installing it.
That is one trial, on the embedded store, and the ratings are model-labelled.

**The tutorial** ran in 11 s with only its ports changed, and printed the documented output. It did not explain the line `selected version`, or why
`versions` lists 2, 3, 5, 6, 7, 9 and 10. It now does.

**A noisy tenant.** Three nodes served 20 tenants, and the load script chose one at random for a slow self-join. In both of two runs, the first `coldpage top`
named it, in the first with 97.6% of the CPU time and its statement. In the second, limits of 15 requests a second and 50 ms left it about 0.7 cores,
and the other tenants got no error. Its `SHARE` was still 94% after 8 s, since the report covers a minute. The guide now says so, and that only both limits together bound the CPU time.

**Ten questions**, written before any page was opened:

| Question | Answer | On the product | Change |
|---|---|---|---|
| How do I import and export a SQLite file? | Direct | Confirmed | |
| Did a timed-out write commit, and how do I repeat it? | Direct | A key's repetition through another node got the same reply | |
| How do I issue a token for one tenant, and revoke it? | Direct | Confirmed | It says that a single token cannot be revoked |
| Which IAM permissions does a node need? | Direct | Not checked | |
| How large can a tenant, a value and a result be? | Missing for a tenant | A blob of 70 MB gets `SQLITE_TOOBIG`, which it did not name | A section of the limits |
| Can I undo a delete, and for how long? | Direct | Confirmed | |
| How do I take a node out of service? | Direct | After SIGTERM it left `coldpage nodes` | |
| What happens when the cache disk is full, and how large should it be? | Missing, except for the preload | Not checked | A section of the deployment guide |
| How much storage does each tenant use? | Direct | Confirmed | |
| Can a transaction span requests, or tenants? | Indirect, from the rules of streams | `ATTACH` is refused | An example in the clients' guide |

Seven answers were direct, one indirect, two missing and none wrong.

## Facts that the rewrite lost

The same model then read 22 pages of c9de40b5 beside their replacements. For the others, except the figures of the benchmarks and of scale, scripts listed each code span, figure and sentence without a close match.
No promise or stored format was lost. About 30 qualifiers, reasons and consequences were restored. These statements had become wrong or misleading:

| The rewrite said | The fact |
|---|---|
| `DROP TABLE` of a parent fails outside a transaction | Only if it has child rows |
| You can run `undelete` in a backup, like a query | The next run then refuses that database |
| `IDEMPOTENCY_KEY_FAILED` means that nothing was committed, so use a new key | A later request can have committed the transaction that this one left open |
| An index on `lower(email)` does not depend on SQLite's version | Only on a text column |
| The fault test's results are of release 0.3.0 | They are of e46ca7a, three commits earlier |

Two errors were older: the code `CORRUPT` is `CORRUPT_OBJECT`, and idle connections take a sixteenth of the memory limit, not an eighth.

Four links named headers and configuration files that the package installs elsewhere. A test now allows only the journal and the source notes as such targets.
