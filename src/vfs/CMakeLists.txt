coldpage_add_module(vfs
  DEPENDENCIES coldpage_db coldpage_prefetch CURL::libcurl nlohmann_json::nlohmann_json)
add_subdirectory(extension)
