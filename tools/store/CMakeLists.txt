find_package(pugixml REQUIRED)

coldpage_add_module(rig DEPENDENCIES coldpage_util Boost::headers OpenSSL::SSL CURL::libcurl
                                     nlohmann_json::nlohmann_json pugixml::pugixml)

add_executable(coldpage-store main.cc)
target_link_libraries(coldpage-store PRIVATE coldpage_rig CLI11::CLI11)
