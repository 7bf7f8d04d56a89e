# A caching proxy served an old manifest

**Found by:** a model comparing the store client with its specifications. Reports: `specs/caching_proxy_stale_read`.

**Symptom:** A read missed an acknowledged commit.

**Cause:** Only the `Authorization` header prevented caching, and unsigned requests have none.

**Fix:** Every GET has `Cache-Control: no-cache`.

**Failed or rejected attempts:** None.

**Cost:** 25 bytes a request.

**Tests:** `test_caching_proxy_stale_read` in tests/regressions.
