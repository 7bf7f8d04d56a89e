coldpage_add_module(net DEPENDENCIES coldpage_util Boost::headers OpenSSL::SSL)
