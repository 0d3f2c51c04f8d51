# Compiles the viewer to WebAssembly, and collects the static files of the page in site/. `make browser` runs it.
cmake_minimum_required(VERSION 3.25)
set(CMAKE_TOOLCHAIN_FILE ${CMAKE_CURRENT_SOURCE_DIR}/wasm32.cmake)
project(braidcast_browser LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
cmake_path(GET PROJECT_SOURCE_DIR PARENT_PATH root)
set(site ${CMAKE_BINARY_DIR}/site)
# This libc++ cannot unwind. Nothing in the viewer catches, so a throw ends it: see runtime_support.cpp.
add_compile_options(-O2 -fignore-exceptions -mbulk-memory -mnontrapping-fptoint)

add_subdirectory(${root}/portable portable)
# Abseil includes it, and its containers use none of it.
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/include/pthread.h CONTENT "")
target_compile_definitions(sodium PRIVATE _WASI_EMULATED_SIGNAL)
target_compile_definitions(viewer_core PUBLIC JSON_HAS_FILESYSTEM=0 JSON_NO_IO)
target_compile_options(viewer_core PUBLIC -Wno-defaulted-function-deleted)  # libc++ 16 has no <=> for arrays.

file(GLOB feed_sources CONFIGURE_DEPENDS ${root}/src/media/demux/*.cpp)
foreach(name outputs/browser_feed player_segment ts/h264_sequence ts/program_tracker)
  list(APPEND feed_sources ${root}/src/media/${name}.cpp)
endforeach()
add_executable(viewer.wasm browser_viewer.cpp runtime_support.cpp stream_output.cpp viewer_module.cpp ${feed_sources})
target_link_libraries(viewer.wasm PRIVATE viewer_core)
target_link_options(viewer.wasm PRIVATE -mexec-model=reactor -Qunused-arguments
                    LINKER:--strip-all,--stack-first,-z,stack-size=1048576)
set_target_properties(viewer.wasm PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${site})

# The scripts of both pages import each other as siblings.
set(sources ${CMAKE_BINARY_DIR}/modules)
file(GLOB scripts CONFIGURE_DEPENDS site/*.js ${root}/web/*.js)
foreach(script ${scripts})
  cmake_path(GET script FILENAME name)
  configure_file(${script} ${sources}/${name} COPYONLY)
endforeach()
include(${root}/cmake/NpmPackage.cmake)
fetch_caption_decoder(${sources})
file(MAKE_DIRECTORY ${site})
foreach(asset site/index.html site/page.css ${root}/web/icon.svg ${root}/web/style.css)
  configure_file(${asset} ${site} COPYONLY)
endforeach()

# Each bundle has only the syntax of the oldest supported browsers. Those lack module workers.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS oldest_browsers.json)
file(READ oldest_browsers.json oldest_browsers)
string(JSON chrome_version GET ${oldest_browsers} chrome)
string(JSON safari_version GET ${oldest_browsers} safari)
function(add_bundle name entry format)
  add_custom_command(OUTPUT ${site}/${name} DEPENDS ${scripts} oldest_browsers.json WORKING_DIRECTORY ${sources} VERBATIM
                     COMMAND esbuild ${entry} --bundle --format=${format} ${ARGN} --outfile=${site}/${name} --minify
                             --target=chrome${chrome_version},safari${safari_version} --log-level=warning)
  add_custom_target(bundle_${name} ALL DEPENDS ${site}/${name})
endfunction()
add_bundle(page.js page.js esm --external:./braidcast.js)
add_bundle(braidcast.js braidcast.js esm)
add_bundle(braidcast.global.js braidcast.js iife --global-name=Braidcast --define:import.meta.url=braidcastScriptUrl
           --banner:js=var\ braidcastScriptUrl=document.currentScript.src)
add_bundle(worker.js worker.js iife)

# The npm package.
file(READ package/package.json manifest)
string(JSON version GET ${manifest} version)
set(package_files package/package.json package/braidcast.d.ts package/README.md ${root}/LICENSE
    ${site}/braidcast.js ${site}/braidcast.global.js ${site}/worker.js ${site}/viewer.wasm)
set(archive ${CMAKE_BINARY_DIR}/braidcast-player-${version}.tgz)
add_custom_command(OUTPUT ${archive} DEPENDS ${package_files} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} VERBATIM
                   COMMAND ${CMAKE_COMMAND} -E make_directory ${CMAKE_BINARY_DIR}/npm
                   COMMAND ${CMAKE_COMMAND} -E copy ${package_files} ${CMAKE_BINARY_DIR}/npm
                   COMMAND npm pack ${CMAKE_BINARY_DIR}/npm --pack-destination ${CMAKE_BINARY_DIR} --loglevel=error)
add_custom_target(npm_package ALL DEPENDS ${archive})
add_dependencies(npm_package viewer.wasm bundle_braidcast.js bundle_braidcast.global.js bundle_worker.js)
