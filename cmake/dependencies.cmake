# Libraries that several directories use. A directory finds its other libraries itself.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(CURL REQUIRED)
find_package(Protobuf REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
# Debian 12's libspdlog exports functions of an older fmt, in which {:?} aborts on invalid UTF-8.
# The dynamic linker uses the first definition, so libfmt has to precede it.
add_link_options($<TARGET_LINKER_FILE:fmt::fmt>)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
find_package(Boost 1.81 REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

if(COLDPAGE_BUILD_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()
