find_package(spdlog REQUIRED)
find_library(PROMETHEUS_CORE_LIBRARY prometheus-cpp-core REQUIRED)
find_package(Boost 1.81 REQUIRED)
add_module(runtime braidcast_publisher braidcast_seeder braidcast_viewer braidcast_webtransport absl::strings
           spdlog::spdlog Boost::headers ${PROMETHEUS_CORE_LIBRARY} Threads::Threads)
