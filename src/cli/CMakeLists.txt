find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
add_module(cli braidcast_audience CLI11::CLI11 tomlplusplus::tomlplusplus)
set_source_files_properties(command_line.cpp PROPERTIES COMPILE_DEFINITIONS BRAIDCAST_VERSION="${PROJECT_VERSION}")

add_executable(braidcast ../main.cpp)
target_link_libraries(braidcast PRIVATE braidcast_cli)
target_compile_options(braidcast_cli PRIVATE -ffunction-sections)
target_link_options(braidcast PRIVATE LINKER:--gc-sections)
