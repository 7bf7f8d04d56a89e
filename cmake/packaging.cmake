# `cmake --install`, the CMake package `coldpage`, and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/coldpage)

# `coldpage cluster` and coldpage-bench start the executables beside them.
install(TARGETS coldpage coldpage-store coldpage-bench)
# CMake would pad a separate build RPATH with an empty entry, which means the working directory.
set_target_properties(coldpage coldpage-bench PROPERTIES BUILD_WITH_INSTALL_RPATH ON
                      INSTALL_RPATH $ORIGIN/../${sqlite_library_directory})
install(TARGETS coldpage_library EXPORT coldpage-targets INCLUDES
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/coldpage TYPE INCLUDE)

install(EXPORT coldpage-targets NAMESPACE coldpage:: DESTINATION ${package_directory})
write_basic_package_version_file(coldpage-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/coldpage-config.cmake ${PROJECT_BINARY_DIR}/coldpage-config-version.cmake
        DESTINATION ${package_directory})

install(FILES packaging/coldpage.service DESTINATION lib/systemd/system)
install(FILES packaging/alerts.yml packaging/coldpage.env packaging/grafana-dashboard.json
        packaging/haproxy.cfg DESTINATION ${CMAKE_INSTALL_DATADIR}/coldpage)
install(DIRECTORY packaging/helm DESTINATION ${CMAKE_INSTALL_DATADIR}/coldpage)
install(FILES README.md CHANGELOG.md LICENSE TYPE DOC)
install(FILES /usr/share/doc/libjemalloc2/copyright TYPE DOC RENAME LICENSE.jemalloc OPTIONAL)
install(DIRECTORY docs examples TYPE DOC PATTERN node_modules EXCLUDE PATTERN __pycache__ EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Coldpage project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "SQLite databases in object storage")
set(CPACK_PACKAGE_DESCRIPTION
    "Query nodes, a command-line tool, a SQLite extension and its C and C++ headers.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE zstd)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS ca-certificates)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libsqlite3-dev, sqlite3")
include(CPack)
