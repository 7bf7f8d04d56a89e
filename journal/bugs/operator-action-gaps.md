# Gaps around updates and commands

Found by models that tested the operator's tools.

| Symptom | Cause | Fix and cost | Test |
|---|---|---|---|
| `import --update` changed a database whose writes were blocked | It counted as an operator's replacement, although it copies the application's writes | Unless forced, it gets `PERMISSION_DENIED`. A cutover that blocks writes must allow them first | `test_update_ignores_write_block` |
| After an update changed the text encoding, a held stream with temporary tables or settings got `SQLITE_ERROR` and stayed open | SQLite cannot change a connection's encoding, and that state cannot move to a new connection | It gets `STREAM_EXPIRED`, which clients repeat on a new stream | `test_held_stream_fails_after_encoding_change` |
| Commands log no admin action | Only nodes have a log | The commands whose admin requests are logged write that record to standard error, unless it is a terminal. A script can no longer take any output there for a warning. A shared log would be a new feature | `test_command_logs_no_admin_action` |

A model testing that record found `admin_action_record_side_effects`: it raised SIGPIPE after a success, and printed a secret that followed a
store URL after a line break. Its write now ignores SIGPIPE, and only a URL of letters, digits and `/:._-` is printed.
`test_admin_action_record_raises_sigpipe` and `test_command_logs_no_admin_action` show both.

A second model found `admin_record_prints_malformed_store_url`: a password was printed if the URL lacked `://`. Any argument with
a colon before an `@` is now redacted, which the same test checks.
