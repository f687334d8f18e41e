#include "controller/catalog/effect_gate.h"

#include <algorithm>
#include <array>

#include "protocol/methods/drain_methods.h"
#include "protocol/methods/host_methods.h"
#include "protocol/methods/storage_methods.h"

namespace handoff::controller {
namespace {

constexpr std::array kReadOnlyMethodIds{
    wire::kProbe.id,         wire::kRead.id,         wire::kListLogs.id,     wire::kIdentify.id,
    wire::kGetHostStatus.id, wire::kGetMigration.id, wire::kReadConsole.id,  wire::kGetResponseDelay.id,
    wire::kPingServers.id,   wire::kMeasureDrain.id, wire::kInspectDomain.id};

}  // namespace

rpc::CallGate create_effect_gate(MetadataWriter& writer) {
  return [&writer](uint16_t method_id, TimePoint deadline) -> Task<Result<>> {
    if (std::ranges::count(kReadOnlyMethodIds, method_id) > 0) {
      co_return {};
    }
    const Result<> status = co_await writer.wait_until_writable(deadline);
    co_return status ? status : make_error(ErrorCode::kTimeout, "{}", status.error().message);
  };
}

}  // namespace handoff::controller
