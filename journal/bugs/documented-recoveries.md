# Documented recoveries and commands failed after an ordinary event

**Found by:** models that compared the code with the specifications of Azure, Vault and libSQL, and a test of the guides' procedures.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A new store counted as one of 0.3.0, and usage objects did not expire. | Two listings took a short page for a full one. | `ListFirstEntries` follows the token. | `test_empty_listing_page_keeps_store_new`, `ListsFirstEntriesAcrossShortPages` |
| A standby Vault gave `PERMISSION_DENIED`. | Its 307 was a refusal. | One redirect is followed unless it loses TLS. Another is retried. | `test_redirect_of_standby_vault_is_followed` |
| A four-minute outage of Entra ID could stop a node's store requests. | Azure had the refresh time of AWS's instance roles. | Its token is renewed after half of its lifetime, and obeys a `Retry-After` of up to 60 s. | `AzureTokenOutlastsOutageAtEndOfItsLifetime`, `ObeysRetryAfterOfTheTokenService` |
| One error of `/info` broke a libSQL replica until its files were deleted. | The client selects an older protocol after any status but 200 and 401. | Other errors of that handler have status 200. | `test_replica_connects_after_missing_database`, `test_replica_opens_during_store_fault` |
| Concurrent commands got "no lease after 16 attempts". | All chose the lowest free id, so each round had one winner. | After a conflict, the search starts at a random index. | `test_concurrent_commands_choose_different_leases` |

**Cost:** two Azure tokens for each lifetime, and more lease objects after concurrent commands.

The other single-page listings draw no conclusion from a short page, or only postpone a collection of the feed.
`test_recovery_procedures.py` runs the procedures with the commands of the guides' text.

## An erased base of libSQL's replicas

**Open:** `test_new_replica_syncs_after_erasure`. After `gc --restore-window 0s`, no libSQL replica can be created for up to 15 minutes, because the
generation's base version is erased. Starting a new history in `/info` fixed that, and was reverted: the client requests `/info` at each open, so one
connection ended every current replica until its files were deleted (`test_info_keeps_history_after_short_gc`). Starting it in `/export` would do
the same at the first new replica. The refusal ends by itself.

## A refused token at `/info`

**Open:** `test_replica_connects_after_token_of_other_database`. A token's 403 precedes the handler, so the client still selects the older protocol,
and every later open fails with `InvalidLocalState`. No code was tried: the fix would have to answer a refused authorization with 200 or 401.

## A killed deletion in a backup's destination

**Open:** `test_backup_succeeds_after_killed_purge`. No code was tried in addition to the [two prototypes](../backup.md#a-delete-that-is-applied-twice).
A killed process cannot be told from a paused one, whose `DELETE` can still arrive. Expiring its list would not help either: had the deletion
finished, the run would fail with `ALREADY_EXISTS`, because a `DELETE` can be applied twice. Only new keys for the copies remove both refusals.
The guide's procedure gives the source new keys, and keeps the destination (`test_destination_is_kept_after_its_purge`).
