coldpage_add_module(cli DEPENDENCIES coldpage_explain coldpage_vfs CLI11::CLI11
                                     nlohmann_json::nlohmann_json
                        EXCLUDE allocator_options.cc)

add_executable(coldpage main.cc)
target_link_libraries(coldpage PRIVATE coldpage_cli coldpage_linked_sqlite)
target_link_libraries(coldpage_cli PUBLIC coldpage_server)

# glibc's allocator takes up to 30% of a node's CPU time on a fragmented heap.
if(NOT COLDPAGE_SANITIZERS)
  find_library(JEMALLOC_LIBRARY NAMES jemalloc_pic jemalloc REQUIRED)
  target_sources(coldpage PRIVATE allocator_options.cc)
  target_link_libraries(coldpage PRIVATE ${JEMALLOC_LIBRARY})
  target_link_options(coldpage PRIVATE LINKER:--undefined=mallctl)
endif()
