find_package(GTest REQUIRED)
find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)
include(GoogleTest)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.cc)
add_library(quorumfs_test_support STATIC ${support_sources})
target_include_directories(quorumfs_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(quorumfs_test_support PUBLIC quorumfs_io)

# tests/LAYER builds as LAYER_test and may use only that layer and its dependencies.
foreach(layer base io protocol btree chunk consensus fs replication node client mount cli)
  file(GLOB sources CONFIGURE_DEPENDS ${layer}/*.cc)
  add_executable(${layer}_test ${sources})
  target_link_libraries(${layer}_test quorumfs_${layer} quorumfs_test_support GTest::gmock
                        GTest::gtest_main ${RAPIDCHECK_LIBRARY})
  gtest_discover_tests(${layer}_test TEST_PREFIX ${layer}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 60)
endforeach()

set(golden_logs ${CMAKE_CURRENT_BINARY_DIR}/golden_logs)
file(GLOB releases RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/golden golden/[0-9]*)
foreach(release IN LISTS releases)
  if(NOT EXISTS ${golden_logs}/${release})
    file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/golden/${release}/logs.tar.xz
         DESTINATION ${golden_logs}/${release})
  endif()
endforeach()
set_property(SOURCE fs/released_log_test.cc PROPERTY COMPILE_DEFINITIONS
             QUORUMFS_GOLDEN_LOGS="${golden_logs}")

add_subdirectory(simulation)
add_subdirectory(system)
add_subdirectory(fuzz)
