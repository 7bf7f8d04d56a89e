# For executables only: the loadable extension must not change the SQLite of its host program.
coldpage_add_module(sqlite_guard DEPENDENCIES coldpage_btree coldpage_bundled_sqlite)
