# Defines coldpage::coldpage. The library calls the SQLite that the program links, so the program
# adds SQLite::SQLite3 or its own copy.
include(${CMAKE_CURRENT_LIST_DIR}/coldpage-targets.cmake)
