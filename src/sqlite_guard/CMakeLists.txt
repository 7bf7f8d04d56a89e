# For executables only: the loadable extension must not change the SQLite of its host program.
coldpage_add_module(sqlite_guard DEPENDENCIES coldpage_btree coldpage_bundled_sqlite)
# The default model for position-independent code treats each access to a thread_local as a call.
target_compile_options(coldpage_sqlite_guard PRIVATE -ftls-model=local-exec)
