# Gets files from the npm registry that npm is configured to use. `cmake -P cmake/NpmPackage.cmake` puts hls.js into
# the current directory, for the tests.

# Extracts `file` from a package into the current binary directory, and sets `path_variable` to its path. For a build
# without a network, put NAME-VERSION.tgz into that directory before configuring.
function(fetch_npm_file path_variable name version expected_sha256 file)
  string(REGEX REPLACE "^@(.+)/" "\\1-" archive_name ${name})
  set(archive ${CMAKE_CURRENT_BINARY_DIR}/${archive_name}-${version}.tgz)
  if(NOT EXISTS ${archive})
    find_program(NPM_EXECUTABLE npm REQUIRED)
    execute_process(COMMAND ${NPM_EXECUTABLE} pack --prefer-offline --loglevel=error ${name}@${version}
                    WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} OUTPUT_QUIET COMMAND_ERROR_IS_FATAL ANY)
  endif()
  file(SHA256 ${archive} sha256)
  if(NOT sha256 STREQUAL expected_sha256)
    message(FATAL_ERROR "${archive} has SHA-256 ${sha256}; expected ${expected_sha256}")
  endif()
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR} PATTERNS package/${file})
  set(${path_variable} ${CMAKE_CURRENT_BINARY_DIR}/package/${file} PARENT_SCOPE)
endfunction()

# Puts the module of the caption decoder into `directory`.
function(fetch_caption_decoder directory)
  fetch_npm_file(path @svta/cml-608 1.1.0 5e4bc9c2319d0c69c1f6e5ee2062e17d710f7cccc5dbbc669bbe6544fc2f4370 dist/index.js)
  configure_file(${path} ${directory}/cml-608.js COPYONLY)
endfunction()

macro(fetch_hls_js path_variable)
  fetch_npm_file(${path_variable} hls.js 1.7.5 abcddc768851c45d70afb3edade9b3e5a2307e2d8380232446b0d51073e1a14e
                 dist/hls.light.min.js)
endmacro()

if(CMAKE_SCRIPT_MODE_FILE STREQUAL CMAKE_CURRENT_LIST_FILE)
  fetch_hls_js(hls_js_path)
endif()
