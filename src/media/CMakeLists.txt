pkg_check_modules(MEDIA_LIBRARIES REQUIRED IMPORTED_TARGET bitstream srt)
add_subdirectory(${PROJECT_SOURCE_DIR}/web ${PROJECT_BINARY_DIR}/web)
add_module(media braidcast_runtime braidcast_web absl::strings PkgConfig::MEDIA_LIBRARIES Threads::Threads)
