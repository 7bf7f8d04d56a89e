# A blocked write has status 500 (as documented)

Reported by a model that reviewed the manual: `known/blocked_write_status_500`.

After `configure --writes blocked`, `/v1/execute` returns `PERMISSION_DENIED` with status 500, although the
node has not failed. Each code has one status, and this one also stands for refused store credentials.
docs/reference/http-api.md lists it, and released clients can rely on it, so it stays.

**Test.** `test_blocked_write_status_500` asserts that status, and that nothing is saved.
