cmake_minimum_required(VERSION 3.25)
project(coldpage_examples LANGUAGES C CXX)

find_package(coldpage 0.1 REQUIRED)
find_package(SQLite3 REQUIRED)
link_libraries(coldpage::coldpage SQLite::SQLite3)

add_executable(notes_c notes.c)
add_executable(notes_cpp notes.cc)
target_compile_features(notes_cpp PRIVATE cxx_std_17)
