set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# Designated initializers omit fields on purpose. g++ 12 reports false -Wrestrict warnings in
# std::string concatenation (GCC bug 105329), and treats the sources of a unity build as headers.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    "$<$<CXX_COMPILER_ID:Clang>:-Wthread-safety>"
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-subobject-linkage>")
add_link_options(-fuse-ld=mold -Wl,--as-needed)

if(COLDPAGE_SANITIZERS)
  add_compile_options(-fsanitize=${COLDPAGE_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${COLDPAGE_SANITIZERS})
endif()
