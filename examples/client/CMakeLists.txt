cmake_minimum_required(VERSION 3.25)
project(publish_file LANGUAGES CXX)

find_package(quorumfs REQUIRED)
add_executable(publish_file publish_file.cc)
target_link_libraries(publish_file quorumfs::client)
