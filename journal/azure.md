# Azure Blob Storage

**Problem.** Only S3's API was supported. No Azure account was available, so the evidence is Azurite 3.35 and Azure's REST
reference. Nothing here has run against Azure.

## Structure

`HttpStore` has the connection pool, traffic classes and cancellation that `S3Store` had. `ResponseParser` has the rules for
ranges, 304, missing ETags and resent writes. A `StoreService` adds the API and the authentication. Retries, hedging and the
request budget were already in `FetchScheduler`, and see only status codes. Azure's C++ SDK was not tried: it brings its own
transport and retries, and [store-transport.md](store-transport.md) measured what libcurl costs.

## Decisions

| Subject | Options | Choice |
|---|---|---|
| Copies | Copy Blob with polling; GET and PUT; Copy Blob From URL | The third. Copy Blob can be pending, and its destination is empty until it ends, or for good if it fails. Polling does not help: a delayed first attempt can arrive after a retry has succeeded and a manifest refers to the object. GET and PUT moves each byte of a fork through the node. |
| The source of a copy | It needs its own authorization | The configured SAS, the bearer token, or with a key a 30-minute read SAS for that blob. Azurite does not check a source in the same account, so a test reads with that SAS instead. |
| `start_after` | `startFrom`; filter in the client | Filter. `startFrom` needs API version 2026-02-06, and Azurite ignores it, so it could not be tested. Usage reports and the feed's expiry list more pages. Every caller that reads one page already checks the continuation token. |
| Final dots | Refuse such database names; escape | Escape. Azure's naming rules say that no segment should end with a dot, and `a.` is a valid database name. If Azure dropped the dot, `cleanup/TIME/a.` would name the database `a`. Appending `!` keeps prefixes usable, which percent-encoding would not. Azurite keeps the dots, so only a property test covers the rule. |
| Absence | Status 404; the error code | Only `x-ms-error-code: BlobNotFound`, as with `NoSuchKey`. |
| Conflicts | Status 409 and 412; the error code | Only `BlobAlreadyExists` and `ConditionNotMet`. A 412 can also mean that another program has leased the blob. An unknown 409 leaves the outcome unknown. |
| `Date` | One second; two | Two, in case a server reuses the header. Azure's rounding is unmeasured. |
| Hierarchical namespaces | Support; refuse | Refuse when a listing shows a directory. Their listings have another order, and Azurite does not emulate them. |

## What failed

- One Azurite for all of `tests/cluster` and `tests/cli` reached 100% of its one thread and 3 GB, and had not finished after
  9 minutes. One test then got `SQLITE_BUSY` from its slow commits. `tests/azure/run_suites.sh` starts a server for each file.
- With `--oauth basic`, Azurite answers a wrong key with 400 `InvalidAuthenticationInfo`, which first became an I/O error.
- The fuzz target refused its own listing. `ParseHttpDate` cached by `ComputeChecksum`, which is constant in the fuzzing
  programs, so every date after the first had the first one's value there.
