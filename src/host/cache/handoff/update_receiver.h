#pragma once

#include "host/cache/overlay_cache.h"
#include "host/cache/read/layer_chain.h"

namespace handoff::cache {

// Applies cache updates on the destination of a handoff.
class UpdateReceiver {
 public:
  UpdateReceiver(CacheShard& shard, replication::VolumeStore& store, OverlayCache& overlay, LayerChain& base)
      : shard_(shard), store_(store), overlay_(overlay), base_(base) {}

  // See CachedDisk. Precondition: the disk has accepted no write.
  Result<wire::CacheUpdateResult> apply_update(const wire::CacheUpdate& update, const Buffer& payload);

 private:
  struct DecodedUpdate;

  Result<DecodedUpdate> decode_update(const wire::CacheUpdate& update, size_t payload_size) const;
  Result<> validate_positions(const DecodedUpdate& update) const;
  void apply_delta(const DecodedUpdate& update);
  bool install_warm_data(const DecodedUpdate& update, const Buffer& payload);

  CacheShard& shard_;
  replication::VolumeStore& store_;
  OverlayCache& overlay_;
  LayerChain& base_;
  // The `to` of the previous delta; empty before the first one.
  std::vector<wire::Position> positions_;
};

}  // namespace handoff::cache
