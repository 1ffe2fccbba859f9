find_package(benchmark REQUIRED)

# LAYER_benchmark.cc holds the microbenchmarks of one layer.
file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cc)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  string(REPLACE _benchmark "" layer ${name})
  add_executable(${name} ${source})
  target_link_libraries(${name} quorumfs_${layer} quorumfs_test_support benchmark::benchmark)
  if(NOT QUORUMFS_SANITIZERS)
    target_link_libraries(${name} PkgConfig::jemalloc)
  endif()
endforeach()
