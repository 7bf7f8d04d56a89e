# A tenant's statement crashed the node

Models testing the limits and users' reports found these. Each showed as SIGSEGV, and its test is `test_NAME`.

| Report | Cause | Fix |
|---|---|---|
| `limits/cache_size_overload_crash` | `sqlite3_exec` passes null for a text that it cannot allocate, and the sandbox parsed it. | It is checked. The sandbox and `MakePragmaReplySql` also no longer format SQL with SQLite's allocator, whose exception became `COMMIT_OUTCOME_UNKNOWN`. |
| `limits/fts4_query_crash` | `fts3EvalUpdateCounts` of SQLite 3.54.1 dereferences a null pointer. No release has the fix. | The [guard](../sqlite-guard.md) abandons a call that faults in the first page of the address space, if all of its frames are SQLite's. Such an access changes no memory, and the connection is never read again. The statement gets `INTERNAL`. Other faults stay fatal. |
| `reports/vector_search_overload_crash` | After a failed allocation, sqlite-vec 0.1.9 closes uninitialized blob handles. The memory share caused that failure. | An extension's refused allocation fails the statement, but is then made from a reserve of 256 MiB, which one statement at a time holds. |
| `reports/vector_table_rename_crash` | sqlite-vec does not rename its shadow tables, fails to prepare, and clears the bindings of a null statement. | Extensions get a `sqlite3_clear_bindings` that accepts null. The lookup fails until the table has its old name again. |

Granting every allocation of an extension would have removed the memory bound. Refusing `matchinfo` or `NOT`
would have removed a feature for one of several such faults.

**Cost:** with a loaded extension, one failing statement can exceed the memory limit by the reserve, and others
wait for it for up to 30 s. After that, or above the reserve, the allocation returns null. If the extension then dereferences a null
pointer, the guard abandons the call. It discards the extension's frames too, unless one has a destructor or holds a mutex of SQLite
(`test_extension_above_reserve_crashes_node`). Any other fault of its error path stays fatal, and is quarantined.

A first version abandoned the call inside the allocation, which covered every error path. A model testing it found
`abandoned_extension_keeps_mutex`: a correct extension never unlocked its mutex, and all tenants hung. The test has that name.

## `fts3InitVtab` reads past a block

With `content=` and `languageid=`, it copies one pointer from behind its array, and discards it. The column
names follow the array, so at most 7 bytes of one aligned word are outside the block, which cannot fault. The
guard's allocator now rounds sizes up to 8 bytes, as SQLite does when its statistics are on. Test:
`SqliteGuardTest.RoundsBlocksUpToWholeWords`.
