coldpage_add_module(keys DEPENDENCIES coldpage_format coldpage_store OpenSSL::Crypto)
