# Writes stayed refused after the store accepted uploads again

**Found by:** a model testing the storage fixes: `rewrite_backoff_outlasts_fault`.

**Symptom:** after 70 s of status 403 for uploads, commits got `OVERLOADED` for 20 s more.

**Cause:** the backoff of wrong-clock-fills-manifest.md reached a minute, while a full log awaited the flush.

**Fix:** after `PERMISSION_DENIED`, the backoff ends at 2 s.

**Cost:** during such a fault, a database that receives writes repeats its rewrite that often.

**Test:** `test_rewrite_backoff_outlasts_fault`.
