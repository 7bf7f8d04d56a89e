coldpage_add_module(store DEPENDENCIES coldpage_util CURL::libcurl OpenSSL::Crypto)
