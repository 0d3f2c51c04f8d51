# Builds `viewer_core` and its libraries from source, for a platform that has no Debian packages. A project with that
# platform's toolchain adds this directory, as browser/ and examples/windows/ do.
cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH root)
include(${root}/cmake/DebianSource.cmake)
include(${root}/cmake/ViewerCore.cmake)

# The host's header-only libraries, without the rest of /usr/include.
set(headers ${CMAKE_BINARY_DIR}/include)
file(MAKE_DIRECTORY ${headers})
foreach(library bitstream fmt nlohmann)
  file(CREATE_LINK /usr/include/${library} ${headers}/${library} SYMBOLIC)
endforeach()
include_directories(SYSTEM ${headers})

fetch_debian_source(bookworm abseil)
set(abseil_sources base/internal/throw_delegate container/internal/raw_hash_set hash/internal/city hash/internal/hash
    hash/internal/low_level_hash strings/ascii strings/internal/memutil strings/str_split strings/string_view)
list(TRANSFORM abseil_sources REPLACE .+ ${abseil_DIRECTORY}/absl/\\0.cc)
add_library(abseil STATIC ${abseil_sources})
target_compile_options(abseil PRIVATE -w)
target_include_directories(abseil SYSTEM PUBLIC ${abseil_DIRECTORY})

fetch_debian_source(bookworm libsodium)
set(sodium ${libsodium_DIRECTORY}/src/libsodium)
list(APPEND sodium_patterns crypto_core/ed25519/ref10/*.c crypto_generichash/*.c crypto_hash/sha512/*.c
     crypto_shorthash/siphash24/*.c crypto_sign/*.c crypto_verify/*.c sodium/codecs.c sodium/utils.c)
list(TRANSFORM sodium_patterns PREPEND ${sodium}/)
file(GLOB_RECURSE sodium_sources ${sodium_patterns})
configure_file(${libsodium_DIRECTORY}/builds/msvc/version.h ${sodium}/include/sodium/version.h COPYONLY)
add_library(sodium STATIC ${sodium_sources})
target_compile_definitions(sodium PRIVATE CONFIGURED NATIVE_LITTLE_ENDIAN PUBLIC SODIUM_STATIC)
target_include_directories(sodium SYSTEM PUBLIC ${sodium}/include PRIVATE ${sodium}/include/sodium)

fetch_debian_source(bookworm mbedtls)
add_library(mbedtls STATIC ${mbedtls_DIRECTORY}/library/aes.c ${mbedtls_DIRECTORY}/library/sha256.c
            ${mbedtls_DIRECTORY}/library/aesni.c ${mbedtls_DIRECTORY}/library/platform_util.c)
target_include_directories(mbedtls SYSTEM PUBLIC ${mbedtls_DIRECTORY}/include)

list(TRANSFORM VIEWER_CORE_MODULES REPLACE .+ ${root}/src/\\0/*.cpp OUTPUT_VARIABLE viewer_patterns)
file(GLOB_RECURSE viewer_sources CONFIGURE_DEPENDS ${viewer_patterns})
list(REMOVE_ITEM viewer_sources ${root}/src/protocol/media_crypto.cpp)
add_library(viewer_core STATIC ${viewer_sources} media_crypto.cpp)
target_sources(viewer_core INTERFACE library_support.cpp)
target_include_directories(viewer_core PUBLIC ${root}/src)
target_include_directories(viewer_core SYSTEM PUBLIC ${headers})
target_compile_definitions(viewer_core PUBLIC FMT_HEADER_ONLY)
target_link_libraries(viewer_core PUBLIC abseil sodium PRIVATE mbedtls)
