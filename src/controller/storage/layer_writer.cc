#include "controller/storage/layer_writer.h"

#include "controller/placement/replica_placement.h"
#include "controller/state/layer_chain.h"
#include "protocol/limits.h"

namespace handoff::controller {

Task<Result<>> LayerWriter::write_layer(stored::Layer prototype, uint64_t size, ChunkSource read_chunk,
                                        SealCallback on_sealed) {
  const LayerId layer_id{context_.generate_id()};
  {
    const auto batch = inventory_.begin_batch();
    stored::Log log_prototype;
    log_prototype.set_layer_id(layer_id);
    CO_ASSIGN_OR_RETURN(const LogId writer_log_id, logs_.allocate_log(log_prototype));
    CO_ASSIGN_OR_RETURN(*prototype.mutable_volume(),
                        logs_.allocate_volume(log_prototype, size, kDiskSegmentSize, wire::kMaxLogsPerDisk,
                                              prototype.volume()));
    prototype.set_id(layer_id);
    prototype.mutable_volume()->set_id(layer_id);
    prototype.set_writer_log_id(writer_log_id);
    prototype.set_create_time_ns(context_.get_wall_time_ns());
    *inventory_.edit_record(inventory_.layers[layer_id]) = prototype;
  }
  const ChainPin pin = pin_layers(inventory_, layer_id);
  const LogId writer_log_id{prototype.writer_log_id()};
  CO_ASSIGN_OR_RETURN(
      const std::vector<wire::Position> positions,
      co_await write_new_volume(context_, logs_, prototype.volume(), writer_log_id, std::move(read_chunk)));
  usage_.refresh_after_seal(decode_ids<LogId>(prototype.volume().log_ids()));
  const auto batch = inventory_.begin_batch();
  logs_.delete_log(writer_log_id);
  Layer& layer = inventory_.layers.at(layer_id);
  {
    const auto record = inventory_.edit_record(layer);
    *record->mutable_volume()->mutable_sealed_positions() = wire::encode_positions(positions);
    record->clear_writer_log_id();
  }
  co_return on_sealed(layer);
}

// Each attempt has its own ownership log. A leader appends data only if it still leads after its acquisition,
// so the acquisition of any later leader fences it.
Task<Result<stored::Volume>> LayerWriter::append_to_layer(Layer& layer, uint64_t size,
                                                          ChunkSource read_chunk) {
  stored::Volume volume = layer.record.volume();
  volume.set_id(context_.generate_id());
  volume.set_size(size);
  if (layer.record.writer_log_id() != 0) {
    // An earlier attempt may have appended.
    volume.clear_sealed_positions();
  }
  {
    const auto batch = inventory_.begin_batch();
    stored::Log prototype;
    prototype.set_layer_id(layer.get_id());
    CO_ASSIGN_OR_RETURN(const LogId log_id, logs_.allocate_log(prototype, LogId(volume.log_ids(0))));
    logs_.delete_log(LogId(layer.record.writer_log_id()));
    inventory_.edit_record(layer)->set_writer_log_id(log_id);
  }
  const LogId writer_log_id{layer.record.writer_log_id()};
  bool has_confirmed_leadership = false;
  const auto read_as_leader = [&]() -> Task<Result<std::optional<v1::DataChunk>>> {
    if (!std::exchange(has_confirmed_leadership, true)) {
      co_await inventory_.confirm_leadership();
    }
    co_return co_await read_chunk();
  };
  const auto positions = co_await append_to_volume(context_, logs_, volume, writer_log_id, read_as_leader);
  logs_.delete_log(writer_log_id);
  CO_RETURN_IF_ERROR(positions);
  usage_.refresh_after_seal(decode_ids<LogId>(volume.log_ids()));
  *volume.mutable_sealed_positions() = wire::encode_positions(*positions);
  co_return volume;
}

uint64_t issue_chain_version(const TermContext& context) {
  const uint64_t wall_time_us = std::max(0ns, Duration(context.get_wall_time_ns())) / 1us;
  const uint64_t version = std::max(context.inventory.cluster.last_chain_version() + 1, wall_time_us);
  context.inventory.edit_cluster()->set_last_chain_version(version);
  return version;
}

void assign_logs_to_layer(Inventory& inventory, const stored::Volume& volume, LayerId layer_id) {
  for (const LogId log_id : decode_ids<LogId>(volume.log_ids())) {
    if (Log& log = inventory.logs.at(log_id); log.record.layer_id() != layer_id) {
      inventory.edit_record(log)->set_layer_id(layer_id);
    }
  }
}

}  // namespace handoff::controller
