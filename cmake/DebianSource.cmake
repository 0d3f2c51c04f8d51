# fetch_debian_source(SUITE PACKAGE [UPSTREAM_VERSION]) sets PACKAGE_DIRECTORY to the unpacked source package. For a
# build without a network, put it into that directory before configuring.
set(DEBIAN_SOURCES_DIRECTORY ${CMAKE_BINARY_DIR}/debian_sources CACHE PATH "Holds unpacked Debian source packages")

function(fetch_debian_source suite package)
  set(${package}_DIRECTORY ${DEBIAN_SOURCES_DIRECTORY}/${package} PARENT_SCOPE)
  if(NOT EXISTS ${DEBIAN_SOURCES_DIRECTORY}/${package})
    execute_process(COMMAND ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/../scripts/fetch_debian_source.sh ${suite} ${package}
                            ${DEBIAN_SOURCES_DIRECTORY} ${ARGN} OUTPUT_QUIET COMMAND_ERROR_IS_FATAL ANY)
  endif()
endfunction()
