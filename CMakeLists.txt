cmake_minimum_required(VERSION 3.25)
project(coldpage VERSION 0.4.0 LANGUAGES C CXX)

option(COLDPAGE_BUILD_TESTS "Build the test programs" ON)
set(COLDPAGE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

include(cmake/toolchain_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/bundled_sqlite.cmake)
include(cmake/targets.cmake)

# Each directory depends only on those before it.
foreach(directory
    src/version src/util src/sql src/net src/store src/btree src/format src/keys
    src/sqlite_file src/sqlite_compat src/execution src/join_index src/cache
    src/fetch src/snapshot src/fleet src/pack src/db src/prefetch src/vfs src/sqlite_guard
    src/cluster src/server src/explain src/cli tools/store tools/bench tools/vfs_bench)
  add_subdirectory(${directory})
endforeach()

if(COLDPAGE_BUILD_TESTS)
  add_subdirectory(tests)
endif()

include(cmake/packaging.cmake)
