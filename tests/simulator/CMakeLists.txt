# The sanitizers do not follow Boost.Context's stack switches.
if(COLDPAGE_SANITIZERS)
  return()
endif()

find_package(Boost 1.81 REQUIRED COMPONENTS context)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(coldpage-simulator ${sources})
target_link_libraries(coldpage-simulator PRIVATE
  coldpage_server coldpage_test_main Boost::context CLI11::CLI11)
# scheduler.cc preempts fibers where they lock a mutex, and gives them their process's runtime.
# sql/system_calls.cc replaces the others.
foreach(symbol pthread_mutex_lock pthread_mutex_unlock _ZN8coldpage16GetSystemRuntimeEv
               socket connect setsockopt send recv poll shutdown close clock_gettime)
  target_link_options(coldpage-simulator PRIVATE -Wl,--wrap=${symbol})
endforeach()
add_test(NAME simulator COMMAND coldpage-simulator --seed 1 --count 2000 --jobs 2)
add_test(NAME simulator_sql COMMAND coldpage-simulator --sql --seed 1 --count 200 --jobs 2)
add_test(NAME simulator_mutant_edits
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/run_mutants.py --check-edits)
