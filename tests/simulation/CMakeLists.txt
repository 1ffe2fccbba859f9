file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")
add_library(quorumfs_simulation STATIC ${sources})
target_link_libraries(quorumfs_simulation PUBLIC quorumfs_node quorumfs_mount
                      quorumfs_test_support)

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate quorumfs_simulation)

file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(simulation_test ${sources})
target_link_libraries(simulation_test quorumfs_simulation GTest::gmock GTest::gtest_main)
gtest_discover_tests(simulation_test TEST_PREFIX simulation. DISCOVERY_MODE PRE_TEST
                     DISCOVERY_TIMEOUT 60)
