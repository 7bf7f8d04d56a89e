# Close and exit waited for a store that answered only some requests

**Found by:** a model testing the extension. Report: `extension/exit_waits_for_store`.

**Symptom:** An exit took 35 to over 70 s if the store answered no PUT, or while another thread first opened an
unresponsive store.

**Cause:** Any reply, such as that of a lease poll, counted as progress. The first open held the mutex that the exit
handler needs.

**Fix:** Close and exit watch the replies to GETs and to PUTs separately. Each store's first open has its own mutex,
and the exit handler closes that store's connections.

**Cost:** None.

**Remaining:** The 5 s of silence count from the third unanswered small request. After a 3 MB commit and with no PUT answered,
close and exit took 7.6 to 9.1 s in four runs (68d8f78: 23 to 65 s). A model once measured 14.5 s.

**Open:** Another model measured an exit of 11 s while only requests for `preload/*` were unanswered. The exit waits for the
periodic change report and then repeats it, each with a timeout of 4 s. That was left, since an earlier exit can
[drop the report](exit-drops-change-report.md). `test_exit_waits_for_change_report` measures 7 s, and is an expected failure.

**Tests:** `test_exit_waits_for_store` in tests/regressions.
