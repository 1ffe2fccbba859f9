add_library(quorumfs_simulation STATIC append_workload.cc capacity_model.cc fault_injector.cc
            file_workload.cc lease_workload.cc namespace_workload.cc open_file_workload.cc
            overwrite_workload.cc random_run.cc simulated_cluster.cc workload.cc)
target_link_libraries(quorumfs_simulation PUBLIC quorumfs_node quorumfs_client
                      quorumfs_test_support)

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate quorumfs_simulation)

file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(simulation_test ${sources})
target_link_libraries(simulation_test quorumfs_simulation GTest::gmock GTest::gtest_main)
gtest_discover_tests(simulation_test TEST_PREFIX simulation. DISCOVERY_MODE PRE_TEST
                     DISCOVERY_TIMEOUT 60)
