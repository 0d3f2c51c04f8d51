# Cross-compiles a viewer for Windows with Debian's MinGW. `make windows-example` runs it.
cmake_minimum_required(VERSION 3.25)
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_C_COMPILER x86_64-w64-mingw32-gcc-posix)
set(CMAKE_CXX_COMPILER x86_64-w64-mingw32-g++-posix)
set(CMAKE_C_COMPILER_LAUNCHER ccache)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache)
project(braidcast_windows LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
add_compile_options(-O2)
add_subdirectory(../../portable portable)

add_executable(windows_viewer windows_viewer.cpp)
target_link_libraries(windows_viewer PRIVATE viewer_core bcrypt ws2_32)
target_link_options(windows_viewer PRIVATE -static)

# clang-tidy does not find the standard library of Debian's MinGW.
set(standard_library_directories ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES})
list(FILTER standard_library_directories INCLUDE REGEX "/c[+][+]")
list(TRANSFORM standard_library_directories PREPEND -isystem)
target_compile_options(windows_viewer PRIVATE ${standard_library_directories})
