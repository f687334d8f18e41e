# What `cmake --install` installs besides the programs, and the Debian packages that `cpack` makes of it.
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY config prometheus ${PROJECT_SOURCE_DIR}/examples ${PROJECT_SOURCE_DIR}/scenarios
        DESTINATION share/handoff PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/src/api ${PROJECT_SOURCE_DIR}/src/protocol
        DESTINATION share/handoff/proto FILES_MATCHING PATTERN *.proto)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/handoff)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/handoff)
install(FILES completion.sh DESTINATION share/bash-completion/completions RENAME handoff)

# The package handoff-libvirt. It is separate because it makes handoff-host run as root.
set(libvirt_only COMPONENT libvirt EXCLUDE_FROM_ALL)
install(FILES libvirt/libvirt.conf DESTINATION lib/systemd/system/handoff-host.service.d ${libvirt_only})
install(FILES libvirt/apparmor-rules DESTINATION /etc/apparmor.d/abstractions/libvirt-qemu.d RENAME handoff
        ${libvirt_only})
install(PROGRAMS libvirt/hook DESTINATION /etc/libvirt/hooks/qemu.d RENAME handoff ${libvirt_only})

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL Unspecified libvirt openstack)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME handoff)
set(CPACK_STRIP_FILES ON)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PACKAGE_CONTACT "The handoff developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live migration of VMs with cached, replicated network disks")
set(CPACK_PACKAGE_DESCRIPTION "The command-line client and the controller, storage and host daemons.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
# Not dependencies, because each role needs only some of them, and installing etcd-server starts an etcd.
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_RECOMMENDS "etcd-server, qemu-system-x86, qemu-utils")
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_SUGGESTS "bash-completion, etcd-client, libfaketime, prometheus")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_LIBVIRT_DESCRIPTION "Connects handoff-host to the system instance of libvirt.")
set(CPACK_DEBIAN_LIBVIRT_PACKAGE_DEPENDS "handoff (= ${PROJECT_VERSION}), libvirt-daemon-system, qemu-system-x86")
set(CPACK_DEBIAN_LIBVIRT_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/libvirt/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/libvirt/prerm)
set(CPACK_DEBIAN_OPENSTACK_DESCRIPTION "The Cinder and Nova drivers, and a command that drains a host through Nova.")
set(CPACK_DEBIAN_OPENSTACK_PACKAGE_ARCHITECTURE all)
set(CPACK_DEBIAN_OPENSTACK_PACKAGE_DEPENDS
    "handoff (= ${PROJECT_VERSION}), python3 (>= 3.11), python3-grpcio, python3-openstacksdk, python3-protobuf")
# A machine needs only one of the two drivers, or neither.
set(CPACK_DEBIAN_OPENSTACK_PACKAGE_SUGGESTS "cinder-volume, handoff-libvirt, nova-compute")
include(CPack)
