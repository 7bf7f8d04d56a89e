# libcoldpage.so. It is not linked to SQLite: every call goes to the host program's copy.
add_library(coldpage_library SHARED
  engine_registry.cc entry_point.cc open_parameters.cc public_api.cc)
target_link_libraries(coldpage_library PRIVATE coldpage_vfs coldpage_version)
# SQLite unloads an extension with the connection that loaded it, but the VFS must stay.
target_link_options(coldpage_library PRIVATE
  -Wl,-z,nodelete -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
if(NOT COLDPAGE_SANITIZERS)
  target_link_options(coldpage_library PRIVATE -Wl,--no-undefined)
endif()
set_target_properties(coldpage_library PROPERTIES
  OUTPUT_NAME coldpage EXPORT_NAME coldpage
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# Uses only the public headers and the shared library, as an embedding program does.
if(COLDPAGE_BUILD_TESTS)
  coldpage_add_test(public_api_test SOURCES public_api_test.cc DEPENDENCIES coldpage_library)
endif()
