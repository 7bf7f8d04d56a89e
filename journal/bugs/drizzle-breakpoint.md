# Drizzle's breakpoint ended no statement

**Found by:** a model comparing Coldpage with bug reports about other systems.

**Symptom:** two statements with only `--> statement-breakpoint` between them were a syntax error. A statement after the breakpoint on its
line was silently omitted. Drizzle's migrator runs both.

**Cause:** the breakpoint remained a comment.

**Fix:** after the file's hashes are computed, a breakpoint that starts a comment gets the missing semicolon and line end.

**Cost:** none.

**Tests:** `test_breakpoint_ends_statement`.
