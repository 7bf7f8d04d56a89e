add_library(crash_injector MODULE crash_injector.cc)
set_target_properties(crash_injector PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_compile_options(crash_injector PRIVATE -fno-sanitize=all)
