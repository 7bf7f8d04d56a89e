find_package(simdjson REQUIRED)
find_package(prometheus-cpp REQUIRED)

coldpage_add_module(server
  SUBDIRECTORIES admin admission api audit auth changes hrana http jobs migration monitoring
                 query sessions streams usage
  DEPENDENCIES coldpage_cluster coldpage_vfs coldpage_sqlite_guard coldpage_version CURL::libcurl
               coldpage_execution simdjson::simdjson nlohmann_json::nlohmann_json prometheus-cpp::core)

# Beast's WebSocket takes as long to compile as the rest of a batch.
set_source_files_properties(http/websocket_server.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# For tests/support/failing_allocator.h.
if(TARGET server_test)
  target_link_options(server_test PRIVATE LINKER:--wrap=_Znwm)
endif()
