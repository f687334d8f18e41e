# The package handoff-openstack. The build lays it out in openstack/, as it is installed under /usr.
set(stage ${PROJECT_BINARY_DIR}/openstack)
set(modules ${stage}/lib/python3/dist-packages)
file(GLOB protos CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/api/*.proto ${PROJECT_SOURCE_DIR}/src/protocol/*.proto)
handoff_list_files(package_sources handoff_openstack/*.py)
add_custom_command(OUTPUT openstack.stamp VERBATIM
  DEPENDS ${protos} ${package_sources} nova_entry_point.py handoff-openstack-drain
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  COMMAND rm -rf ${stage}
  COMMAND mkdir -p ${modules}/handoff_api ${stage}/bin
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --python_out=${modules}/handoff_api ${protos}
  # protoc derives absolute imports from the paths of the .proto files.
  COMMAND find ${modules} -type f -exec sed -i -E "s/^from (api|protocol) import/from handoff_api.\\1 import/" {} +
  COMMAND install -D -m 644 -t ${modules}/handoff_openstack ${package_sources}
  COMMAND install -D -m 644 nova_entry_point.py ${modules}/nova/virt/handoff.py
  COMMAND install handoff-openstack-drain ${stage}/bin
  COMMAND touch ${CMAKE_CURRENT_BINARY_DIR}/openstack.stamp)
add_custom_target(openstack-package ALL DEPENDS openstack.stamp)
add_dependencies(programs openstack-package)
install(DIRECTORY ${stage}/ DESTINATION . USE_SOURCE_PERMISSIONS COMPONENT openstack EXCLUDE_FROM_ALL)
