# The sanitizers do not follow Boost.Context's stack switches.
if(COLDPAGE_SANITIZERS)
  return()
endif()

find_package(Boost 1.81 REQUIRED COMPONENTS context)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(coldpage-simulator ${sources})
target_link_libraries(coldpage-simulator PRIVATE
  coldpage_db coldpage_test_main Boost::context CLI11::CLI11)
# scheduler.cc preempts fibers where they lock a mutex.
target_link_options(coldpage-simulator PRIVATE
  -Wl,--wrap=pthread_mutex_lock -Wl,--wrap=pthread_mutex_unlock)
add_test(NAME simulator COMMAND coldpage-simulator --seed 1 --count 2000 --jobs 2)
add_test(NAME simulator_mutant_edits
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/run_mutants.py --check-edits)
