include(${PROJECT_SOURCE_DIR}/cmake/optimization.cmake)

# Builds src/${name} as the library quorumfs_${name}. The other arguments are its dependencies.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cc)
  add_library(quorumfs_${name} STATIC ${sources})
  target_include_directories(quorumfs_${name} PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}>)
  target_link_libraries(quorumfs_${name} PUBLIC ${ARGN})
endfunction()

add_layer(base absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
          absl::flat_hash_set absl::inlined_vector absl::strings Boost::headers fmt::fmt
          spdlog::spdlog PkgConfig::xxhash)
add_layer(io quorumfs_base OpenSSL::SSL PkgConfig::uring Threads::Threads)
add_layer(protocol quorumfs_io)
add_layer(btree quorumfs_io)
add_layer(chunk quorumfs_protocol PkgConfig::lz4)
add_layer(consensus quorumfs_protocol)
add_layer(fs quorumfs_btree quorumfs_chunk quorumfs_consensus)
add_layer(replication quorumfs_fs)
add_layer(node quorumfs_replication)
# Only client/staging uses fs, and the installed library omits its headers.
add_layer(client quorumfs_chunk $<BUILD_INTERFACE:quorumfs_fs> tomlplusplus::tomlplusplus)
add_layer(mount quorumfs_client PkgConfig::fuse3)
add_layer(cli quorumfs_node quorumfs_mount CLI11::CLI11 nlohmann_json::nlohmann_json
          PkgConfig::httplib)
target_compile_definitions(quorumfs_base PUBLIC QUORUMFS_VERSION="${PROJECT_VERSION}")
add_dependencies(quorumfs_base precompiled_header)

foreach(extension html js)
  file(READ cli/http/status_page.${extension} status_page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cli/http/status_page.${extension})
endforeach()
configure_file(cli/http/status_page_assets.h.in cli/http/status_page_assets.h @ONLY)
target_include_directories(quorumfs_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(quorumfs main.cc)
target_link_libraries(quorumfs quorumfs_cli)
if(NOT QUORUMFS_SANITIZERS)
  target_link_libraries(quorumfs PkgConfig::jemalloc)
endif()
