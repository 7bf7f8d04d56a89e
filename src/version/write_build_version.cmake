# Writes OUTPUT_FILE, which defines GetBuildVersion for release RELEASE in SOURCE_DIRECTORY.
cmake_minimum_required(VERSION 3.25)

set(source_directories cmake include src)

function(compute_source_digest output_variable)
  list(TRANSFORM source_directories REPLACE "(.+)" "${SOURCE_DIRECTORY}/\\1/*"
       OUTPUT_VARIABLE patterns)
  file(GLOB_RECURSE paths RELATIVE "${SOURCE_DIRECTORY}" ${patterns})
  list(FILTER paths EXCLUDE REGEX "/\\.")  # Editors' lock and swap files.
  foreach(path CMakeLists.txt ${paths})
    file(SHA256 "${SOURCE_DIRECTORY}/${path}" file_digest)
    string(APPEND listing "${file_digest} ${path}\n")
  endforeach()
  string(SHA256 digest "${listing}")
  string(SUBSTRING ${digest} 0 10 digest)
  set(${output_variable} ${digest} PARENT_SCOPE)
endfunction()

# An unpacked archive can be inside another project's repository.
if(EXISTS "${SOURCE_DIRECTORY}/.git")
  execute_process(COMMAND git -C "${SOURCE_DIRECTORY}" rev-parse --verify --short=10 HEAD
                  OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  execute_process(COMMAND git -C "${SOURCE_DIRECTORY}" --no-optional-locks status --porcelain
                          -- CMakeLists.txt ${source_directories}
                  OUTPUT_VARIABLE changes ERROR_QUIET)
endif()

if(NOT "${commit}" STREQUAL "")
  list(APPEND identifiers g${commit})
endif()
if("${commit}" STREQUAL "" OR NOT "${changes}" STREQUAL "")
  compute_source_digest(digest)
  list(APPEND identifiers s${digest})
endif()
list(JOIN identifiers . metadata)

file(CONFIGURE OUTPUT "${OUTPUT_FILE}" @ONLY CONTENT [[
#include "version/build_version.h"

const char* coldpage::GetBuildVersion() { return "@RELEASE@+@metadata@"; }
]])
