# The content of the Debian package. scripts/package.sh runs CPack on it.
include(CMakePackageConfigHelpers)
set(library_directory lib/${CMAKE_LIBRARY_ARCHITECTURE})
set(cmake_directory ${library_directory}/cmake/EpochFS)
set(output_directory ${CMAKE_CURRENT_BINARY_DIR})

configure_file(epochfs.pc.in epochfs.pc @ONLY)
write_basic_package_version_file(EpochFSConfigVersion.cmake COMPATIBILITY SameMajorVersion)
file(CREATE_LINK /usr/bin/epochfs ${output_directory}/mount.epochfs SYMBOLIC)
add_custom_command(OUTPUT epochfs.1.gz DEPENDS epochfs write-man-page.sh man-page-header.roff
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/write-man-page.sh $<TARGET_FILE:epochfs> epochfs.1.gz)
add_custom_target(package_content DEPENDS epochfs.1.gz epochfs_shared)

set_target_properties(epochfs_shared PROPERTIES EXPORT_NAME epochfs)
install(TARGETS epochfs)
install(TARGETS epochfs_shared EXPORT api DESTINATION ${library_directory}
        INCLUDES DESTINATION include)
install(DIRECTORY ../include/epochfs TYPE INCLUDE)
install(EXPORT api FILE EpochFSConfig.cmake NAMESPACE EpochFS:: DESTINATION ${cmake_directory})
install(FILES ${output_directory}/EpochFSConfigVersion.cmake DESTINATION ${cmake_directory})
install(FILES ${output_directory}/epochfs.pc DESTINATION ${library_directory}/pkgconfig)
install(FILES ${output_directory}/epochfs.1.gz DESTINATION share/man/man1)
install(FILES ${output_directory}/mount.epochfs DESTINATION sbin)
install(FILES epochfs@.service epochfs.target DESTINATION lib/systemd/system)
install(FILES ../LICENSE DESTINATION share/doc/epochfs RENAME copyright)
install(FILES ../README.md ../CHANGELOG.md ../CONTRIBUTING.md DESTINATION share/doc/epochfs)
install(DIRECTORY monitoring samba DESTINATION share/epochfs)
install(DIRECTORY ../docs ../examples ../journal DESTINATION share/doc/epochfs)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The EpochFS Authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Shared file system with a change feed")
set(CPACK_PACKAGE_DESCRIPTION "The servers, mount helper, command line and C library of EpochFS.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fuse3")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)  # Clients and most servers do not need it.
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
include(CPack)
