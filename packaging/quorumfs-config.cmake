# find_package(quorumfs) provides the target quorumfs::client.
include(${CMAKE_CURRENT_LIST_DIR}/client_dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/quorumfs-targets.cmake)
