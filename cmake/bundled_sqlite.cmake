# The target coldpage_bundled_sqlite: the SQLite that Coldpage's executables use. It is the shared
# library lib/coldpage/libsqlite3.so.0, both in the build tree and when installed.
#
# The code of libcoldpage.so must not depend on this target. It is compiled with the system's older
# headers, so that it cannot call a function that its host's SQLite lacks.
set(sqlite_version 3.54.1)
set(sqlite_archive_url https://www.sqlite.org/2026/sqlite-autoconf-3540100.tar.gz)
set(sqlite_archive_sha256 926ef8d3eab93fbf6e06011901273eec076b25594a4e1cdadd50c987f4f6d64e)

set(COLDPAGE_SQLITE_ARCHIVE "" CACHE STRING
    "Absolute path or URL of a copy of ${sqlite_archive_url}, for a build without that host")

set(sqlite_library_directory lib/coldpage)
set(sqlite_library_path ${PROJECT_BINARY_DIR}/${sqlite_library_directory}/libsqlite3.so.0)

function(coldpage_import_conda_sqlite)
  set(prefix ${PROJECT_BINARY_DIR}/libsqlite-${sqlite_version})
  if(NOT EXISTS ${prefix}/lib/libsqlite3.so.0)
    file(REMOVE_RECURSE ${prefix})
    # Builds 100 and up are without ICU, and need only libc.
    execute_process(
      COMMAND ${MICROMAMBA} create --yes --quiet --no-deps --prefix ${prefix} --override-channels
              --channel conda-forge "libsqlite=${sqlite_version}=*_10*"
      COMMAND_ERROR_IS_FATAL ANY)
  endif()
  configure_file(${prefix}/lib/libsqlite3.so.0 ${sqlite_library_path} COPYONLY)
  add_library(coldpage_bundled_sqlite SHARED IMPORTED)
  set_target_properties(coldpage_bundled_sqlite PROPERTIES IMPORTED_LOCATION ${sqlite_library_path})
  target_include_directories(coldpage_bundled_sqlite INTERFACE ${prefix}/include)
endfunction()

function(coldpage_compile_sqlite_amalgamation url)
  include(FetchContent)
  FetchContent_Declare(sqlite URL ${url} URL_HASH SHA256=${sqlite_archive_sha256})
  FetchContent_MakeAvailable(sqlite)
  add_library(coldpage_bundled_sqlite SHARED ${sqlite_SOURCE_DIR}/sqlite3.c)
  # The project's warning and sanitizer options do not apply.
  set_target_properties(coldpage_bundled_sqlite PROPERTIES
    COMPILE_OPTIONS "-O2;-fno-semantic-interposition" LINK_OPTIONS "" EXPORT_COMPILE_COMMANDS OFF
    OUTPUT_NAME sqlite3 SUFFIX .so.0
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/${sqlite_library_directory})
  # The options of conda-forge's build, and the results of SQLite's configure script on Linux.
  target_compile_definitions(coldpage_bundled_sqlite PRIVATE
    SQLITE_LIKE_DOESNT_MATCH_BLOBS SQLITE_MAX_EXPR_DEPTH=10000
    SQLITE_MAX_VARIABLE_NUMBER=250000 SQLITE_SOUNDEX SQLITE_STRICT_SUBTYPE SQLITE_THREADSAFE=1
    SQLITE_USE_URI HAVE_FDATASYNC HAVE_GMTIME_R HAVE_ISNAN HAVE_LOCALTIME_R HAVE_USLEEP)
  foreach(feature
      COLUMN_METADATA DBSTAT_VTAB EXPLAIN_COMMENTS FTS3 FTS3_PARENTHESIS FTS3_TOKENIZER FTS4 FTS5
      GEOPOLY MATH_FUNCTIONS PERCENTILE PREUPDATE_HOOK RTREE SESSION STAT4 STMTVTAB UNLOCK_NOTIFY
      UPDATE_DELETE_LIMIT)
    target_compile_definitions(coldpage_bundled_sqlite PRIVATE SQLITE_ENABLE_${feature})
  endforeach()
  target_link_libraries(coldpage_bundled_sqlite PRIVATE m)
  target_include_directories(coldpage_bundled_sqlite SYSTEM INTERFACE ${sqlite_SOURCE_DIR})
endfunction()

find_program(MICROMAMBA micromamba)
if(COLDPAGE_SQLITE_ARCHIVE)
  coldpage_compile_sqlite_amalgamation(${COLDPAGE_SQLITE_ARCHIVE})
elseif(MICROMAMBA)
  coldpage_import_conda_sqlite()
else()
  coldpage_compile_sqlite_amalgamation(${sqlite_archive_url})
endif()

# The loader searches DT_RPATH before LD_LIBRARY_PATH, and the newer DT_RUNPATH after it.
target_link_options(coldpage_bundled_sqlite INTERFACE -Wl,--disable-new-dtags)
set(CMAKE_BUILD_RPATH_USE_ORIGIN ON)
install(FILES ${sqlite_library_path} DESTINATION ${sqlite_library_directory})
