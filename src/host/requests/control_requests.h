#pragma once

// The controller's requests (protocol/host.proto), executed on the shard that serves their group.

#include "host/group_table.h"

namespace handoff::host {

Task<Result<wire::GroupStatus>> open_group(GroupTable& table, wire::OpenGroupRequest request);
Task<Result<wire::CloseGroupResponse>> close_group(GroupTable& table, wire::CloseGroupRequest request);
Task<Result<wire::OpenGroupRequest>> describe_group(GroupTable& table, wire::DescribeGroupRequest request);
Task<Result<wire::Empty>> fence_group(GroupTable& table, wire::FenceGroupRequest request);
Task<Result<wire::Empty>> update_layout(GroupTable& table, wire::UpdateLayoutRequest request);
Task<Result<wire::LogEnd>> read_log_end(GroupTable& table, wire::ReadLogEndRequest request);
Task<Result<wire::ReplaceDisksResponse>> replace_disks(GroupTable& table, wire::ReplaceDisksRequest request);
Task<Result<wire::SealDisksResponse>> seal_disks(GroupTable& table, wire::SealDisksRequest request);
Task<Result<wire::InspectDomainResponse>> inspect_domain(GroupTable& table,
                                                         wire::InspectDomainRequest request);
Task<Result<wire::Empty>> bind_domain(GroupTable& table, wire::BindDomainRequest request);
Task<Result<wire::ChangeDomainResponse>> change_domain(GroupTable& table, wire::ChangeDomainRequest request);
Task<Result<wire::Empty>> resize_disk(GroupTable& table, wire::ResizeDiskRequest request);
Task<Result<wire::MigrationStatus>> start_migration(GroupTable& table, wire::StartMigrationRequest request);
Task<Result<wire::MigrationStatus>> get_migration(GroupTable& table, wire::GetMigrationRequest request);
Task<Result<wire::Empty>> cancel_migration(GroupTable& table, wire::CancelMigrationRequest request);
Task<Result<wire::Empty>> report_resumption(GroupTable& table, wire::GetMigrationRequest request);
Task<Result<wire::ReadConsoleResponse>> read_console(GroupTable& table, wire::ReadConsoleRequest request);
Task<Result<wire::GetResponseDelayResponse>> get_response_delay(GroupTable& table,
                                                                wire::GetResponseDelayRequest request);
Task<Result<wire::Empty>> press_power_button(GroupTable& table, wire::PressPowerButtonRequest request);

}  // namespace handoff::host
