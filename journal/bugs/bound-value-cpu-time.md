# A cold statement with a large bound value takes seconds of CPU time

**Found by:** a model testing applications on the extension.

**Symptom:** `UPDATE files SET body = ?` with 30 MB takes 8.4 s with `hydration=off`. The same value from a function takes 0.2 s.

**Cause:** at each page miss, `Session::GetRemainingStatements` expands and decodes the arguments, and the prefetcher computes the statement's fingerprint.

**Failed attempt:** reusing the arguments for one miss per 64 KiB gave 2.6 s in one run. The fingerprint is still computed at each miss, and the
next execution in a transaction is planned with the previous values. Truncating the values would also change plans, as for
`json_each(?)`. Neither was kept.

**Test:** the expected failure `test_update_has_bounded_cpu_time[trigger]`.
