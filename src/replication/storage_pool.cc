#include "replication/storage_pool.h"

#include "replication/replicated_volume.h"

namespace handoff::replication {

StoragePool::StoragePool(Runtime& runtime, std::string host_name, Duration max_replica_wait,
                         wire::Platform platform)
    : context_(std::make_unique<PoolContext>(runtime, std::move(host_name), max_replica_wait, platform)) {}

StoragePool::~StoragePool() = default;

std::shared_ptr<VolumeStore> StoragePool::open_image(const wire::VolumeLayout& layout) {
  return share_image(layout);
}

Incarnation StoragePool::get_incarnation() const { return Incarnation(context_->holder.incarnation()); }

const storage_client::PoolCounters& StoragePool::get_counters() const { return context_->counters; }

void StoragePool::set_writeback_weight(double weight) { context_->load.weight = weight; }

void StoragePool::set_zone(std::string zone) { context_->zone = std::move(zone); }

void StoragePool::set_link_priority(LinkPriority& priority) { context_->link_priority = &priority; }

std::vector<wire::ServerWitness> StoragePool::list_witnesses() const {
  std::vector<wire::ServerWitness> witnesses;
  for (const auto& [key, shard] : context_->shards) {
    witnesses.emplace_back(shard->get_witness()).set_shard_index(key.second);
  }
  return witnesses;
}

void StoragePool::add_witnesses(const std::vector<wire::ServerWitness>& witnesses) {
  for (const wire::ServerWitness& witness : witnesses) {
    context_->earlier_witnesses[{ServerId(witness.server_id()), witness.shard_index()}] = witness;
  }
}

std::shared_ptr<ReplicatedVolume> StoragePool::share_image(const wire::VolumeLayout& layout) {
  auto& entry = images_[{VolumeId(layout.volume_id()), layout.logs_size(), layout.size()}];
  if (auto image = entry.lock()) {
    image->update_layout(layout);
    return image;
  }
  auto image = std::make_shared<ReplicatedVolume>(*context_, layout);
  entry = image;
  std::erase_if(images_, [](const auto& candidate) { return candidate.second.expired(); });
  return image;
}

}  // namespace handoff::replication
