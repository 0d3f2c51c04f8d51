find_package(OpenSSL 3.0 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
add_module(protocol braidcast_common OpenSSL::Crypto PkgConfig::sodium)
# Lets the linker omit the servers' codecs and signing from libbraidcast.
target_compile_options(braidcast_protocol PRIVATE -ffunction-sections)
