find_package(pugixml REQUIRED)
coldpage_add_module(store
  DEPENDENCIES coldpage_net CURL::libcurl OpenSSL::Crypto pugixml::pugixml
               nlohmann_json::nlohmann_json
  TEST_DEPENDENCIES coldpage_rig)
