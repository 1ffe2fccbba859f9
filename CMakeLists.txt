cmake_minimum_required(VERSION 3.25)

# GCC 12 runs destructors twice for temporaries in co_await arguments.
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(quorumfs VERSION 0.4.0 LANGUAGES CXX)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_header.cmake)

add_subdirectory(src)
add_subdirectory(packaging)

option(QUORUMFS_BUILD_TESTS "Build the tests and the microbenchmarks" ON)
if(QUORUMFS_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
endif()
