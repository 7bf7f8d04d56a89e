coldpage_add_module(format DEPENDENCIES coldpage_btree protobuf::libprotobuf-lite)

# For tests/support/failing_allocator.h.
if(TARGET format_test)
  target_link_options(format_test PRIVATE LINKER:--wrap=_Znwm)
endif()
