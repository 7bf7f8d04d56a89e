# The script runs in every build, and rewrites its output only when the version has changed.
set(version_source ${PROJECT_BINARY_DIR}/generated/version/build_version.cc)
add_custom_target(coldpage_version_source
  COMMAND ${CMAKE_COMMAND} -DRELEASE=${PROJECT_VERSION} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}
          -DOUTPUT_FILE=${version_source} -P ${CMAKE_CURRENT_SOURCE_DIR}/write_build_version.cmake
  BYPRODUCTS ${version_source} VERBATIM)
add_library(coldpage_version STATIC ${version_source})
set_target_properties(coldpage_version PROPERTIES UNITY_BUILD OFF)
add_dependencies(coldpage_version coldpage_version_source)
