coldpage_add_module(util EXCLUDE linked_sqlite.cc
  DEPENDENCIES Threads::Threads fmt::fmt spdlog::spdlog PkgConfig::xxhash PkgConfig::zstd)

# For executables only: the loadable extension uses the SQLite of its host program.
add_library(coldpage_linked_sqlite STATIC linked_sqlite.cc)
target_link_libraries(coldpage_linked_sqlite PUBLIC coldpage_util coldpage_bundled_sqlite)

# The fuzz targets replace this object with their own ComputeChecksum.
set_source_files_properties(checksum.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# For compression_test.cc.
if(TARGET util_test)
  target_link_options(util_test PRIVATE LINKER:--wrap=ZSTD_compress2,--wrap=ZSTD_DCtx_refPrefix)
endif()
