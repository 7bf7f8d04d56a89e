coldpage_add_module(vfs
  DEPENDENCIES coldpage_db coldpage_prefetch CURL::libcurl nlohmann_json::nlohmann_json
  SUBDIRECTORIES files checks application
  TEST_DEPENDENCIES coldpage_test_packed_database)
add_subdirectory(extension)
