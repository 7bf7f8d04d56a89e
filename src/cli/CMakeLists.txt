coldpage_add_module(cli DEPENDENCIES coldpage_explain coldpage_vfs CLI11::CLI11
                                     nlohmann_json::nlohmann_json)

add_executable(coldpage main.cc)
target_link_libraries(coldpage PRIVATE coldpage_cli coldpage_linked_sqlite)
target_link_libraries(coldpage_cli PUBLIC coldpage_server)
