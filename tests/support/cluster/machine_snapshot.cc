#include "tests/support/cluster/machine_snapshot.h"

namespace handoff::sim {

MachineSnapshot::MachineSnapshot(SimulatedStorage& storage, size_t server_index)
    : storage_(storage),
      server_index_(server_index),
      disk_(storage.get_node(server_index).get_disk().take_snapshot()) {
  const wire::StorageServer server = storage.get_server(server_index);
  for (size_t shard_index = 0; shard_index < server.shard_count(); ++shard_index) {
    const auto record =
        storage.get_options(server_index).open_boot_record(ServerId(server.server_id()), shard_index).value();
    records_.push_back({record, record->start_id, record->durable_counter});
  }
}

void MachineSnapshot::restore_state() const {
  Node& node = storage_.get_node(server_index_);
  node.kill();
  node.get_disk().restore_snapshot(disk_);
  for (const SavedRecord& saved : records_) {
    saved.record->start_id = saved.start_id;
    saved.record->durable_counter = saved.durable_counter;
  }
}

void MachineSnapshot::revert_machine() const {
  restore_state();
  storage_.restart_server(server_index_);
}

}  // namespace handoff::sim
