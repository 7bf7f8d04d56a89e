coldpage_add_module(bench DEPENDENCIES coldpage_cluster coldpage_db coldpage_rig coldpage_linked_sqlite)

add_executable(coldpage-bench main.cc)
target_link_libraries(coldpage-bench PRIVATE coldpage_bench CLI11::CLI11)
