if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "QuorumFS needs Clang 19 or later; found ${CMAKE_CXX_COMPILER}")
endif()
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Only the compiler's own archiver reads its LTO objects. These override the cache, which holds any
# older LLVM that was installed when the build directory was first configured.
foreach(tool ar ranlib)
  string(TOUPPER CMAKE_${tool} variable)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-prog-name=llvm-${tool}
                  OUTPUT_VARIABLE ${variable} OUTPUT_STRIP_TRAILING_WHITESPACE)
  if(NOT EXISTS ${${variable}})
    message(FATAL_ERROR "${CMAKE_CXX_COMPILER} has no llvm-${tool}; install its llvm package")
  endif()
endforeach()

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE_PROGRAM})
endif()

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers
                    -gline-tables-only -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld)

set(QUORUMFS_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")
if(QUORUMFS_SANITIZERS)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -DNDEBUG -D_GLIBCXX_ASSERTIONS")
  add_compile_options(-fsanitize=${QUORUMFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${QUORUMFS_SANITIZERS})
endif()
