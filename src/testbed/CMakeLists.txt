find_package(tomlplusplus REQUIRED)
find_package(cereal REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

add_module(testbed braidcast_runtime braidcast_media absl::strings cereal::cereal PkgConfig::zstd
           tomlplusplus::tomlplusplus)
add_test_directory(sim ${PROJECT_SOURCE_DIR}/tests/sim braidcast_testbed braidcast_audience)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${PROJECT_SOURCE_DIR}/tests/sim/test_costs.cmake)
