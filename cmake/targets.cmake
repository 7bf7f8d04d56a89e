# Sources include each other by their path below src/, or below the root for tools/ and tests/.
include_directories(${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
include_directories(SYSTEM ${PROJECT_BINARY_DIR}/generated)

# Adds the GoogleTest program build/tests/NAME, which CTest runs as one test.
function(coldpage_add_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDENCIES" ${ARGN})
  if(NOT COLDPAGE_BUILD_TESTS OR NOT ARG_SOURCES)
    return()
  endif()
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDENCIES} coldpage_test_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_test(NAME ${name} COMMAND ${name})
endfunction()

# Adds the static library coldpage_NAME from the *.cc and *.proto files of the current directory,
# without main.cc and EXCLUDE, and the test program NAME_test from its *_test.cc files. Both
# include the files of SUBDIRECTORIES.
function(coldpage_add_module name)
  cmake_parse_arguments(ARG "" "" "DEPENDENCIES;TEST_DEPENDENCIES;EXCLUDE;SUBDIRECTORIES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc *.h)
  foreach(directory ${ARG_SUBDIRECTORIES})
    file(GLOB directory_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
         ${directory}/*.cc ${directory}/*.h)
    list(APPEND sources ${directory_sources})
  endforeach()
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS *.proto)
  list(REMOVE_ITEM sources main.cc ${test_sources} ${ARG_EXCLUDE})
  foreach(schema ${schemas})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    string(REGEX REPLACE "\\.proto$" "" stem ${PROJECT_BINARY_DIR}/generated/${stem})
    add_custom_command(
      OUTPUT ${stem}.pb.cc ${stem}.pb.h
      COMMAND ${CMAKE_COMMAND} -E make_directory ${PROJECT_BINARY_DIR}/generated
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src
              --cpp_out=${PROJECT_BINARY_DIR}/generated ${schema}
      DEPENDS ${schemas})
    list(APPEND sources ${stem}.pb.cc)
  endforeach()
  add_library(coldpage_${name} STATIC ${sources})
  set_target_properties(coldpage_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(coldpage_${name} PUBLIC ${ARG_DEPENDENCIES})
  coldpage_add_test(${name}_test SOURCES ${test_sources}
                    DEPENDENCIES coldpage_${name} ${ARG_TEST_DEPENDENCIES})
endfunction()
