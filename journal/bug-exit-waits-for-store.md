# Close and exit waited for a store that answered only some requests

**Found by:** a model testing the extension. Report: `extension/exit_waits_for_store`.

**Symptom:** An exit took 35 to over 70 s if the store answered no PUT, or while another thread first opened an
unresponsive store.

**Cause:** Any reply, such as that of a lease poll, counted as progress. The first open held the mutex that the exit
handler needs.

**Fix:** Close and exit watch the replies to GETs and to PUTs separately. Each store's first open has its own mutex,
and the exit handler closes that store's connections.

**Cost:** None.

**Tests:** `test_exit_waits_for_store` in tests/regressions.
