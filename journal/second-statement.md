# The second statement of a cold page

## Problem

On a node's first wake of a tenant, the manifest does not name that node. P6 then requires a manifest request for each statement,
until the takeover is saved. So a page's second statement waited for 70 to 95 ms, of a median of about 285 ms at 30 MB.
Later wakes on the same incarnation do not wait. A preloaded wake starts its takeover in round 1.

## The floor

A statement that makes no request must know that no commit was acknowledged since the manifest was read. An unowned database can be
taken over by anyone at once, so only a saved takeover proves that. A takeover is conditional on the manifest's ETag, so a cold node needs two rounds.

A build that wrongly skipped the validation during a wake's first second shows what any design could gain. These are means of 13 CRM pages at 30 MB
(`application-pages`), in ms, in two alternating runs on five CPUs of a busy machine.

| Build | End of statement 1 | End of statement 5 | Page | Median page |
|---|---|---|---|---|
| Before | 94, 102 | 190, 178 | 292, 290 | 276, 309 |
| **Hedged manifest reads** | 88, 93 | 163, 154 | 283, 280 | 279, 283 |
| No validation (unsound) | 97, 86 | 105, 96 | 242, 255 | 250, 230 |

Removing the wait of 80 ms gains only about 40 ms, probably because later statements then wait for hydration, which the wait overlaps.
The rest of a page is its 400 requests.

## Options

The gains in the first four rows are the time until the owner reads under its lease, from a Monte Carlo model of the `reference` profile.

| Option | Verdict |
|---|---|
| Three copies of the second statement's read, instead of one, and of the first, instead of two | Chosen. It changes no rule, and costs each wake of an idle node one more GET. |
| Six copies of the first read | 11 ms more, for three more GETs in every wake, although most wakes need no takeover. |
| Two copies of the takeover | 10 ms more, for the price of 12 GETs. Amazon S3 can refuse concurrent conditional writes with 409, and R2 with 429. |
| Reads that poll for the takeover | 6 to 10 ms more, and only because the rig applies a write long before its reply. |
| A manifest read stays valid for 300 ms, and each takeover waits that long before it acknowledges a commit | Adds that wait to every cold write. |
| The same, and a lease for a placement range exempts the placement node from the wait | Sound, but the first commit of the CLI or the extension, and a write during a failover, would wait 300 ms. Release 0.3.0 does not wait, so it needs a new manifest format too. That is more than the 40 ms are worth, which only a tenant without a preload file gains, once for each incarnation. |
| A claim object, written in round 1 | The manifest read must follow the claim, or else the writers must wait as above. |

Only the first was built, so the lease rules and their models are unchanged.
