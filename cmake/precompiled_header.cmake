# Precompiles the common system headers. See journal/precompiled-header.md.
#
# A precompiled header contains the path of its checkout, so target_precompile_headers would keep
# ccache from sharing objects between checkouts. Here a wrapper adds the header only after a cache
# miss, and neither the cache key nor compile_commands.json mentions it.
set(wrapper ${PROJECT_BINARY_DIR}/use-precompiled-header)
# ccache splits CCACHE_PREFIX at spaces, and the wrapper puts a path in single quotes.
if(wrapper MATCHES "[ ']")
  add_custom_target(precompiled_header)
  return()
endif()

add_library(precompiled_header_object OBJECT ${CMAKE_CURRENT_LIST_DIR}/precompiled_header.h)
set_source_files_properties(${CMAKE_CURRENT_LIST_DIR}/precompiled_header.h PROPERTIES LANGUAGE CXX)
target_compile_options(precompiled_header_object PRIVATE -xc++-header -fpch-instantiate-templates)
target_link_libraries(precompiled_header_object PRIVATE fmt::fmt)
set_target_properties(precompiled_header_object PROPERTIES CXX_COMPILER_LAUNCHER ""
                                                           EXPORT_COMPILE_COMMANDS OFF)
add_custom_target(precompiled_header DEPENDS $<TARGET_OBJECTS:precompiled_header_object>)
add_dependencies(precompiled_header precompiled_header_object)

file(GENERATE OUTPUT ${wrapper} INPUT ${CMAKE_CURRENT_LIST_DIR}/use-precompiled-header.in
     USE_SOURCE_PERMISSIONS)
if(CCACHE_PROGRAM)
  list(INSERT CMAKE_CXX_COMPILER_LAUNCHER 1 CCACHE_PREFIX=${wrapper})
else()
  set(CMAKE_CXX_COMPILER_LAUNCHER ${wrapper})
endif()
