#pragma once

#include "host/hypervisor/memory_link.h"

namespace handoff::hypervisor {

struct FakeLink final : MemoryLink {
  uint32_t get_channel_count() const override { return 1; }
  void add_channel(std::unique_ptr<Stream> /*input*/) override {}
  bool report_external_copy(uint64_t /*sent_bytes*/) override { return false; }
  void set_priority(MemoryPriority new_priority) override { priority = new_priority; }
  void set_read_ahead(bool is_enabled) override { is_reading_ahead = is_enabled; }
  void set_switchover_offset(uint64_t sent_bytes) override { switchover_offset = sent_bytes; }
  void request_switchover() override {}
  bool can_switch_over() override { return true; }
  MemoryLinkStatistics get_statistics() const override { return statistics; }
  std::optional<Error> get_error() const override { return std::nullopt; }
  void close() override {}

  MemoryPriority priority = MemoryPriority::kNormal;
  bool is_reading_ahead = false;
  MemoryLinkStatistics statistics;
  uint64_t switchover_offset = UINT64_MAX;
};

}  // namespace handoff::hypervisor
