#pragma once

#include "host/migration/memory_channel.h"
#include "host/migration/memory_tunnel.h"

namespace handoff::migration {

// Writes the payload of `channel`, whose header has been read, to `output` on a transfer thread.
TaskRunner::Handle start_channel_relay(const MemoryEnvironment& environment, std::unique_ptr<Stream> channel,
                                       std::unique_ptr<Stream> output);

// Relays the memory channels of one handoff to the incoming VM's hypervisor. Destruction closes them.
class MemoryReceiver {
 public:
  explicit MemoryReceiver(MemoryEnvironment environment) : environment_(environment) {}
  ~MemoryReceiver();
  MemoryReceiver(const MemoryReceiver&) = delete;
  MemoryReceiver& operator=(const MemoryReceiver&) = delete;

  // max_channel_count is that of the source's request.
  Task<Result<>> set_listener(hypervisor::MemoryListener listener, uint32_t max_channel_count);
  // Precondition: the ChannelHeader of `stream` has been read.
  Result<> add_channel(std::unique_ptr<Stream> stream);
  // Fails unless the source is of version 0.2.
  Result<std::shared_ptr<MemoryTunnel>> get_tunnel() const;

 private:
  Task<> start_relay(std::unique_ptr<Stream> stream);

  MemoryEnvironment environment_;
  std::string hypervisor_address_;
  uint32_t missing_channel_count_ = 0;
  std::shared_ptr<MemoryTunnel> tunnel_;
  std::vector<TaskRunner::Handle> relays_;
  TaskScope connections_;
};

}  // namespace handoff::migration
