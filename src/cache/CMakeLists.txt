coldpage_add_module(cache DEPENDENCIES coldpage_keys Boost::headers)

# For tests/support/failing_allocator.h.
if(TARGET cache_test)
  target_link_options(cache_test PRIVATE LINKER:--wrap=_Znwm)
endif()
