# The tools that the benchmark commands start. docs/benchmarks.md describes the commands.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

find_package(OpenSSL REQUIRED)
pkg_check_modules(BENCH_SRT REQUIRED IMPORTED_TARGET srt)

add_library(bench_support STATIC tools/support/command.cpp tools/support/segment_scorer.cpp tools/support/sockets.cpp
                                 tools/support/test_stream.cpp)
target_include_directories(bench_support PUBLIC tools)
target_link_libraries(bench_support PUBLIC fmt::fmt Threads::Threads)
add_test_directory(bench ${PROJECT_SOURCE_DIR}/tests/unit/bench bench_support)
add_custom_target(bench_tools)

# add_tool(NAME [LIBRARY...]) builds tools/NAME.cpp.
function(add_tool name)
  add_executable(${name} tools/${name}.cpp)
  target_link_libraries(${name} PRIVATE bench_support ${ARGN})
  add_dependencies(bench_tools ${name})
endfunction()

add_tool(http_origin)
add_tool(http_receiver)
add_tool(link_emulator)
add_tool(records_to_json braidcast_testbed)
add_tool(seeder_pool braidcast_runtime)
add_tool(seeder_probe braidcast_protocol)
add_tool(segment_client OpenSSL::SSL)
add_tool(session_log_generator braidcast_runtime)
add_tool(srt_fanout PkgConfig::BENCH_SRT)
add_tool(stream_scorer)
add_tool(stream_source)
add_tool(udp_burst_sender)
add_tool(udp_sink)
