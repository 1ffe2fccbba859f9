# Profile-guided and link-time optimization of the product. scripts/train-profile renews the profile,
# and a function that has changed since is compiled without it. See journal/optimized-build.md.
set(QUORUMFS_PROFILE use CACHE STRING "use, generate, or off for quicker rebuilds")
set(profile_archive ${CMAKE_CURRENT_LIST_DIR}/profile.tar.xz)
if(QUORUMFS_SANITIZERS OR QUORUMFS_PROFILE STREQUAL "off")
  return()
endif()

# Names a function with internal linkage by its file's name, and not by the path of the checkout.
add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
if(QUORUMFS_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate)
  return()
endif()

# A new profile gets a new path, which rebuilds all objects.
file(MD5 ${profile_archive} profile_hash)
set(profile_directory ${PROJECT_BINARY_DIR}/profile-${profile_hash})
file(ARCHIVE_EXTRACT INPUT ${profile_archive} DESTINATION ${profile_directory})
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile_archive})
add_compile_options(-fprofile-use=${profile_directory}/quorumfs.profdata -Wno-backend-plugin)

add_compile_options(-flto=thin)
add_link_options(-flto=thin -ffat-lto-objects)
# Tests and users of the exported libraries link without LTO, so those also get machine code.
set(is_exported $<BOOL:$<TARGET_PROPERTY:EXPORT_NAME>>)
add_compile_options($<$<OR:$<BOOL:${QUORUMFS_BUILD_TESTS}>,${is_exported}>:-ffat-lto-objects>)
