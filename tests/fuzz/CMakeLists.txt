# Each NAME_fuzzer.cc is one libFuzzer target. `scripts/test fuzz` builds and runs them.
add_library(quorumfs_fuzz_support OBJECT EXCLUDE_FROM_ALL entry_points.cc)
target_link_libraries(quorumfs_fuzz_support PUBLIC quorumfs_simulation)
target_link_options(quorumfs_fuzz_support PUBLIC -fsanitize=fuzzer)

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} quorumfs_fuzz_support)
  add_dependencies(fuzzers ${name})
endforeach()

target_sources(backup_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/backup/backup_stream.cc)
target_sources(filesystem_fuzzer PRIVATE ../fs/memory_tree.cc ../fs/test_volume.cc)
target_link_libraries(filesystem_fuzzer GTest::gmock)

# These instantiate the codec for every message, which takes minutes to optimize.
set_source_files_properties(message_fuzzer.cc node_fuzzer.cc PROPERTIES COMPILE_OPTIONS -O0)
