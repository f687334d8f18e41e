#pragma once

#include "controller/storage/chunk_writer.h"
#include "controller/storage/volume_usage.h"

namespace handoff::controller {

// Writes layers from the controller.
class LayerWriter {
 public:
  // Runs in the batch that stores the sealed layer, and must give it a reference.
  using SealCallback = std::function<Result<>(Layer&)>;

  LayerWriter(const TermContext& context, LogManager& logs, UsageRefresher& usage)
      : context_(context), inventory_(context.inventory), logs_(logs), usage_(usage) {}

  // Adds a layer with the fields of `prototype` and the chunks of read_chunk. Its logs are colocated with
  // those of prototype.volume, if that is set. After a failure, a cancellation or a failover it has no
  // reference, so the LayerCollector deletes it.
  Task<Result<>> write_layer(stored::Layer prototype, uint64_t size, ChunkSource read_chunk,
                             SealCallback on_sealed);
  // Appends to the logs of a sealed layer. Returns them as a new volume of `size`, which no record has yet.
  // Preconditions: the layer is pinned and has no other writer, and all of its readers hide the chunks'
  // ranges.
  Task<Result<stored::Volume>> append_to_layer(Layer& layer, uint64_t size, ChunkSource read_chunk);

 private:
  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  UsageRefresher& usage_;
};

// Returns the next Layer.chain_version. The wall time exceeds those that a recovery of the catalog has lost.
uint64_t issue_chain_version(const TermContext& context);

// Makes the layer the parent of those logs. Outside a batch, a failover may leave some of them unchanged.
void assign_logs_to_layer(Inventory& inventory, const stored::Volume& volume, LayerId layer_id);

}  // namespace handoff::controller
