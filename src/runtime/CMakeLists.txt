find_package(spdlog REQUIRED)
find_library(PROMETHEUS_CORE_LIBRARY prometheus-cpp-core REQUIRED)
pkg_check_modules(runtime_httplib REQUIRED IMPORTED_TARGET cpp-httplib)
add_module(runtime braidcast_publisher braidcast_seeder braidcast_viewer braidcast_webtransport absl::strings
           spdlog::spdlog PkgConfig::runtime_httplib ${PROMETHEUS_CORE_LIBRARY} Threads::Threads)
