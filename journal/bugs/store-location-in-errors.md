# Tenants saw the bucket and keys in errors

Found by a model that tested the nodes.

**Symptom.** A query's error quoted `s3://BUCKET/KEY` and the store's message, which can name the account and
role.

**Cause.** Internal messages were returned unchanged.

**Fix.** `ToApiError` cuts a message at the first clause with a URL, key or path, and logs the whole at most
once a second. Admin requests, also with a create token, keep the details.

**Cost.** The cause of such an error is only in the node's log. Codes and statuses are unchanged.

**Test.** `test_store_error_names_bucket`.
