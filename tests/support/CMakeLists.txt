add_library(coldpage_test_store STATIC memory_store.cc)
target_link_libraries(coldpage_test_store PUBLIC coldpage_store)

add_library(coldpage_test_main STATIC test_main.cc test_files.cc)
target_link_libraries(coldpage_test_main PUBLIC
  coldpage_linked_sqlite coldpage_test_store GTest::gmock GTest::gtest)
# The simulator links this library, and has its own main function.
set_target_properties(coldpage_test_main PROPERTIES UNITY_BUILD OFF)

add_library(coldpage_test_packed_database STATIC packed_database.cc)
target_link_libraries(coldpage_test_packed_database PUBLIC
  coldpage_pack coldpage_test_store GTest::gtest)
