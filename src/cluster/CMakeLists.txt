coldpage_add_module(cluster DEPENDENCIES coldpage_db Boost::headers OpenSSL::SSL)
