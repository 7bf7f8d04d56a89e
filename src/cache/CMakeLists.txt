coldpage_add_module(cache DEPENDENCIES coldpage_util Boost::headers)
