add_executable(cached_reads cached_reads.cc)
target_link_libraries(cached_reads PRIVATE coldpage_library SQLite::SQLite3)
