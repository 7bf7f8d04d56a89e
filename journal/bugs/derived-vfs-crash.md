# A VFS that derives from ours crashed the host

Found by models testing the extension (`extension/crash_as_default_vfs`) and its clients (`wrapping_vfs_crashes`).

- As the default VFS, ours was copied by the planner's. Our methods cast that copy to a larger structure, and
  `date('now')` crashed. They now find their state through `pAppData`, which a copy keeps.
- A VFS that wraps our files crashed at the first write, when the journal looked for its database file. That write is
  now refused, because the checks of attached databases cannot find a wrapped file either.

**Cost.** None. **Tests.** `test_crash_as_default_vfs`, `tests/extension/test_wrapping_vfs.py`.
