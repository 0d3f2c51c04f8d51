# Compiles the viewer to WebAssembly, and collects the static files of the page in site/. `make browser` runs it.
cmake_minimum_required(VERSION 3.25)
set(CMAKE_TOOLCHAIN_FILE ${CMAKE_CURRENT_SOURCE_DIR}/wasm32.cmake)
project(braidcast_browser LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
cmake_path(GET PROJECT_SOURCE_DIR PARENT_PATH root)
set(site ${CMAKE_BINARY_DIR}/site)
include(${root}/cmake/DebianSource.cmake)
# This libc++ cannot unwind. Nothing in the viewer catches, so a throw ends it: see runtime_support.cpp.
add_compile_options(-O2 -fignore-exceptions -mbulk-memory -mnontrapping-fptoint)

# The host's header-only libraries, without the rest of /usr/include.
set(headers ${CMAKE_BINARY_DIR}/include)
file(MAKE_DIRECTORY ${headers})
foreach(library bitstream fmt nlohmann)
  file(CREATE_LINK /usr/include/${library} ${headers}/${library} SYMBOLIC)
endforeach()
file(CONFIGURE OUTPUT ${headers}/pthread.h CONTENT "")  # Abseil includes it, and its containers use none of it.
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
target_compile_definitions(sodium PRIVATE CONFIGURED NATIVE_LITTLE_ENDIAN _WASI_EMULATED_SIGNAL)
target_include_directories(sodium SYSTEM PUBLIC ${sodium}/include PRIVATE ${sodium}/include/sodium)

fetch_debian_source(bookworm mbedtls)
add_library(mbedtls STATIC ${mbedtls_DIRECTORY}/library/aes.c ${mbedtls_DIRECTORY}/library/sha256.c
            ${mbedtls_DIRECTORY}/library/platform_util.c)
target_include_directories(mbedtls SYSTEM PUBLIC ${mbedtls_DIRECTORY}/include)

list(APPEND viewer_patterns common/*.cpp protocol/*.cpp fetch/*.cpp viewer/*.cpp media/outputs/browser_feed.cpp
     media/outputs/entry_segment.cpp media/outputs/track_selector.cpp
     media/outputs/audio_format_filter.cpp media/outputs/picture_format.cpp
     media/outputs/h264_marking_filter.cpp media/ts/h264_sequence.cpp media/ts/program_tracker.cpp)
list(TRANSFORM viewer_patterns PREPEND ${root}/src/)
file(GLOB_RECURSE viewer_sources CONFIGURE_DEPENDS ${viewer_patterns})
list(REMOVE_ITEM viewer_sources ${root}/src/common/assert.cpp ${root}/src/protocol/media_crypto.cpp)
add_library(viewer_core STATIC ${viewer_sources})
target_include_directories(viewer_core PUBLIC ${root}/src)
target_compile_definitions(viewer_core PUBLIC FMT_HEADER_ONLY JSON_HAS_FILESYSTEM=0 JSON_NO_IO)
target_compile_options(viewer_core PUBLIC -Wno-defaulted-function-deleted)  # libc++ 16 has no <=> for arrays.
target_link_libraries(viewer_core PUBLIC abseil sodium)

add_executable(viewer.wasm media_crypto.cpp runtime_support.cpp viewer_module.cpp)
target_link_libraries(viewer.wasm PRIVATE viewer_core mbedtls)
target_link_options(viewer.wasm PRIVATE -mexec-model=reactor -Qunused-arguments
                    LINKER:--strip-all,--stack-first,-z,stack-size=1048576)
set_target_properties(viewer.wasm PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${site})

set(shared_assets codecs.js icon.svg latency_controller.js live_player.js playback_state.js segment_record.js style.css
    transmuxer.js fullscreen_message.js)
list(TRANSFORM shared_assets PREPEND ${root}/web/)
include(${root}/cmake/NpmPackage.cmake)
fetch_mpegts_js(mpegts_js_path)
fetch_hls_js(hls_js_path)
# Both define their global name through `this`, which a module lacks.
foreach(path ${mpegts_js_path} ${hls_js_path})
  cmake_path(GET path FILENAME name)
  file(READ ${path} script)
  file(WRITE ${site}/${name} "(function () {\n${script}\n}).call(globalThis);\n")
endforeach()
file(GLOB assets CONFIGURE_DEPENDS site/*)
foreach(asset ${assets} ${shared_assets})
  cmake_path(GET asset FILENAME name)
  configure_file(${asset} ${site}/${name} COPYONLY)
endforeach()
