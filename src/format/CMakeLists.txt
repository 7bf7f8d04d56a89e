coldpage_add_module(format DEPENDENCIES coldpage_btree protobuf::libprotobuf-lite)

# For shared_content_test.cc. Unlike a replacement of operator new, this also links with sanitizers.
if(TARGET format_test)
  target_link_options(format_test PRIVATE LINKER:--wrap=_Znwm)
endif()
