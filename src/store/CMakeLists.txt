find_package(pugixml REQUIRED)
coldpage_add_module(store
  DEPENDENCIES coldpage_util CURL::libcurl OpenSSL::Crypto pugixml::pugixml
               nlohmann_json::nlohmann_json
  TEST_DEPENDENCIES coldpage_rig)
