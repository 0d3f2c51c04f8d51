add_module(capi braidcast_host braidcast_viewer)
target_include_directories(braidcast_capi PUBLIC include)

# libbraidcast.so, which exports only the C API.
if(NOT BRAIDCAST_FUZZ)
  set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  add_library(braidcast_library SHARED $<TARGET_OBJECTS:braidcast_capi>)
  target_link_libraries(braidcast_library PRIVATE braidcast_host braidcast_viewer)
  target_link_options(braidcast_library PRIVATE LINKER:--version-script=${version_script},--as-needed,--gc-sections,-z,defs)
  # A name lookup cannot be canceled, so its thread may run after dlclose.
  target_link_options(braidcast_library PRIVATE LINKER:-z,nodelete)
  set_target_properties(braidcast_library PROPERTIES
    OUTPUT_NAME braidcast VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR} LINKER_LANGUAGE CXX
    LINK_DEPENDS ${version_script})
endif()
