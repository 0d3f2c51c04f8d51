find_package(spdlog REQUIRED)
find_library(PROMETHEUS_CORE_LIBRARY prometheus-cpp-core REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(tomlplusplus REQUIRED)
add_module(runtime braidcast_publisher braidcast_seeder braidcast_viewer braidcast_websocket absl::strings
           spdlog::spdlog Boost::headers ${PROMETHEUS_CORE_LIBRARY} SQLite::SQLite3 tomlplusplus::tomlplusplus
           Threads::Threads)

# What drives a node of any role. libbraidcast links only this and the viewer core, so a use of server code fails there.
set(host_pattern "/runtime/((address|loop|udp)/.*|host/((node|tunnel)_host|handshake_scheduler)|logging/(log|background_writer))[.]cpp$")
get_target_property(role_sources braidcast_runtime SOURCES)
set(host_sources ${role_sources})
list(FILTER host_sources INCLUDE REGEX ${host_pattern})
list(FILTER role_sources EXCLUDE REGEX ${host_pattern})
set_property(TARGET braidcast_runtime PROPERTY SOURCES ${role_sources})
add_library(braidcast_host STATIC ${host_sources})
target_link_libraries(braidcast_host PUBLIC braidcast_protocol absl::strings spdlog::spdlog Threads::Threads)
target_link_libraries(braidcast_runtime PUBLIC braidcast_host)
