add_library(coldpage_test_sql STATIC sql_generator.cc sql_runner.cc)
target_link_libraries(coldpage_test_sql PUBLIC coldpage_vfs coldpage_linked_sqlite)

add_library(coldpage_test_aged_database STATIC aged_database.cc)
target_link_libraries(coldpage_test_aged_database PUBLIC coldpage_test_sql coldpage_test_main)

coldpage_add_test(differential_test SOURCES differential_test.cc DEPENDENCIES coldpage_test_sql)
foreach(name damage_test request_failure_test slow_reader_test)
  coldpage_add_test(${name} SOURCES ${name}.cc DEPENDENCIES coldpage_test_aged_database)
endforeach()
