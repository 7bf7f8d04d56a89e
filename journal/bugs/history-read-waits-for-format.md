# An owner's feeds and pulls waited for `format` during an outage

**Found by:** a model testing [the poll of the restore window](erasure-steps-leave-rows.md), of which it is a regression. If a version had left the
window since the last write, feeds and pulls took as long as an outage of the store.

**Cause:** `PollRestoreWindow` ignores an error, but retried for the default 30 s.

**Fix:** that read has a timeout of 500 ms. The next poll time is still set after the read, since concurrent requests would otherwise
refuse a version inside an extended window.

**Cost:** during an outage, such requests wait 500 ms once in 5 s. If every read of `format` is slower, only the node's cleanup adopts a longer window.

**Test:** `CleanupTest.FailingFormatReadDelaysHistoryReadByUnderOneSecond`.
