# An object library, so that constant_checksum.cc replaces util/checksum.cc in the link.
add_library(coldpage_fuzz_targets OBJECT
  constant_checksum.cc engine_targets.cc format_targets.cc hint_targets.cc job_targets.cc
  key_targets.cc monitoring_targets.cc protocol_targets.cc sample_database.cc sqlite_targets.cc)
target_link_libraries(coldpage_fuzz_targets PUBLIC
  coldpage_server coldpage_test_sql coldpage_test_packed_database)

coldpage_add_test(fuzz_test SOURCES fuzz_test.cc DEPENDENCIES coldpage_fuzz_targets)

if(COLDPAGE_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(coldpage-fuzzer fuzzer_main.cc ../support/test_files.cc)
  target_link_libraries(coldpage-fuzzer PRIVATE coldpage_fuzz_targets)
  target_link_options(coldpage-fuzzer PRIVATE -fsanitize=fuzzer)
else()
  # Not linked, but checked by the compiler and by clang-tidy.
  add_library(coldpage_fuzzer_main OBJECT fuzzer_main.cc)
  target_link_libraries(coldpage_fuzzer_main PRIVATE coldpage_util)
endif()
