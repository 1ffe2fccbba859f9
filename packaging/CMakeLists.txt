# Install rules, and the Debian packages quorumfs and libquorumfs-dev that scripts/package builds.
include(GNUInstallDirs)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME runtime)
add_custom_command(
  OUTPUT quorumfs.1.gz
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate-man-page $<TARGET_FILE:quorumfs> > quorumfs.1
  COMMAND gzip -9nf quorumfs.1
  DEPENDS quorumfs generate-man-page)
add_custom_target(man_page ALL DEPENDS quorumfs.1.gz)
file(CREATE_LINK ../bin/quorumfs ${CMAKE_CURRENT_BINARY_DIR}/mount.quorumfs SYMBOLIC)

install(TARGETS quorumfs)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/mount.quorumfs TYPE SBIN)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/quorumfs.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME quorumfs)
install(FILES quorumfs@.service DESTINATION lib/systemd/system)
install(PROGRAMS quorumfs-generator DESTINATION lib/systemd/system-generators)
install(PROGRAMS quorumfs-sleep DESTINATION lib/systemd/system-sleep)
install(FILES alerts.yml DESTINATION share/quorumfs)
install(DIRECTORY ../docs ../examples ../journal ../model TYPE DOC PATTERN client EXCLUDE)
install(FILES ../README.md ../CHANGELOG.md ../CONTRIBUTING.md TYPE DOC)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME development)
foreach(layer base io protocol chunk client)
  set_target_properties(quorumfs_${layer} PROPERTIES EXPORT_NAME ${layer})
  target_compile_features(quorumfs_${layer} INTERFACE cxx_std_20)
  install(TARGETS quorumfs_${layer} EXPORT quorumfs-targets INCLUDES DESTINATION include/quorumfs)
  install(DIRECTORY ../src/${layer} DESTINATION include/quorumfs FILES_MATCHING PATTERN *.h
          PATTERN staging EXCLUDE)
endforeach()
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/quorumfs)
install(EXPORT quorumfs-targets NAMESPACE quorumfs:: DESTINATION ${package_directory})
install(FILES quorumfs-config.cmake ../cmake/client_dependencies.cmake
        DESTINATION ${package_directory})
install(DIRECTORY ../examples/client DESTINATION share/doc/libquorumfs-dev/examples)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "QuorumFS maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Clustered filesystem with quorum commit")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME quorumfs)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The server, the FUSE mount and the administration commands.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "adduser, fuse3")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libquorumfs-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The C++ client library.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
string(JOIN ", " CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS libabsl-dev libboost1.81-dev
       libexpected-dev libfmt-dev liblz4-dev libspdlog-dev libssl-dev libtomlplusplus-dev
       liburing-dev libxxhash-dev pkg-config)
include(CPack)
