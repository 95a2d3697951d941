caravan_library(sha256 USES caravan::base OpenSSL::Crypto)
