# Requests to a loopback address took their secrets to a proxy

Found by a model that compared the code with Vault's client.

**Symptom.** With `http_proxy` set, a request to `VAULT_ADDR=http://127.0.0.1:8200` gave the proxy the token and the branch key, without TLS.
`--jwks-url` and Azure's tokens took the same path.

**Cause and fix.** Those settings accept `http://` because the request stays on the machine, but `SelectProxy` had no such rule. It now
selects no proxy for the same URLs.

**Test.** `ProxyTest.PlainRequestToLoopbackAddressHasNoProxy`. `test_caching_proxy_stale_read` now names a remote store, so that it still uses its proxy.
