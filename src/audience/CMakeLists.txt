find_package(ZLIB REQUIRED)
find_path(RAPIDJSON_INCLUDE_DIRECTORY rapidjson/reader.h REQUIRED)
add_module(audience braidcast_testbed ZLIB::ZLIB)
target_include_directories(braidcast_audience SYSTEM PRIVATE ${RAPIDJSON_INCLUDE_DIRECTORY})
