coldpage_add_module(net DEPENDENCIES coldpage_util Boost::headers OpenSSL::SSL CURL::libcurl
                        TEST_DEPENDENCIES coldpage_rig)
