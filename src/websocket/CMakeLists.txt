find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
add_module(websocket braidcast_webtransport absl::strings Boost::headers OpenSSL::SSL)
