pkg_check_modules(MEDIA_LIBRARIES REQUIRED IMPORTED_TARGET bitstream srt)
# Only its headers: sources/ffmpeg_library.cpp loads it.
pkg_check_modules(AVFORMAT REQUIRED libavformat)
add_subdirectory(${PROJECT_SOURCE_DIR}/web ${PROJECT_BINARY_DIR}/web)
add_module(media braidcast_runtime braidcast_web absl::strings PkgConfig::MEDIA_LIBRARIES Threads::Threads
           ${CMAKE_DL_LIBS})
target_include_directories(braidcast_media SYSTEM PRIVATE ${AVFORMAT_INCLUDE_DIRS})
