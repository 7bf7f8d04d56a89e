add_library(coldpage_prefetch_replay STATIC page_trace.cc replay.cc)
target_link_libraries(coldpage_prefetch_replay PUBLIC coldpage_prefetch coldpage_linked_sqlite
                                                      coldpage_test_packed_database)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
coldpage_add_test(prefetch_replay_test SOURCES ${test_sources} shop_database.cc
                  DEPENDENCIES coldpage_prefetch_replay)

add_executable(prefetch-report report_main.cc)
target_link_libraries(prefetch-report PRIVATE coldpage_prefetch_replay)
