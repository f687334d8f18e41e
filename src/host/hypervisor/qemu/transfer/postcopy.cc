#include "host/hypervisor/qemu/transfer/postcopy.h"

#include <libvirt/libvirt.h>

#include <pugixml.hpp>

#include "base/io/combinators.h"
#include "base/process/blocking_call.h"

namespace handoff::qemu {
namespace {

// The job exists before the destination's QEMU starts, which takes much longer.
constexpr Duration kJobPollInterval = 10ms;
// QEMU executes the commands of its monitors in turns, so one of these follows each of libvirt's for as long
// as any is queued. They last for tens of milliseconds in which this thread may not run.
constexpr size_t kQueuedCommandCount = 256;

// libvirt has no API for the flags of its job. Returns nullopt while there is no outgoing migration.
std::optional<uint64_t> read_outgoing_flags(pid_t qemu_pid, const std::string& domain_name) {
  pugi::xml_document status;
  status.load_file(fmt::format("/proc/{}/root/run/libvirt/qemu/{}.xml", qemu_pid, domain_name).c_str());
  const pugi::xml_attribute flags = status.select_node("/domstatus/job[@async='migration out']/@flags").attribute();
  return flags.empty() ? std::nullopt : std::optional(flags.as_ullong());
}

Task<Result<>> disable_postcopy_until_failure(QmpClient& monitor) {
  while (co_await disable_postcopy(monitor)) {
  }
  co_return {};
}

}  // namespace

Task<Result<>> disable_postcopy(QmpClient& monitor) {
  Json arguments;
  for (const char* name : {"postcopy-ram", "postcopy-preempt"}) {
    arguments["capabilities"].push_back({{"capability", name}, {"state", false}});
  }
  CO_RETURN_IF_ERROR(
      co_await monitor.execute_command("migrate-set-capabilities", std::move(arguments), kNoCommandTimeout));
  co_return {};
}

Task<> disable_postcopy_before_start(QmpClient& monitor, pid_t qemu_pid) {
  const Result<Json> name = co_await monitor.execute_command("query-name", Json::object(), kNoCommandTimeout);
  const auto read_flags = std::bind_front(read_outgoing_flags, qemu_pid, get_string(name.value_or(Json()), "/name"));
  std::optional<uint64_t> flags;
  while (!(flags = co_await uring::call_on_worker(read_flags))) {
    co_await sleep_for(kJobPollInterval);
  }
  // The commands of a relayed monitor share libvirt's queue.
  if ((*flags & VIR_MIGRATE_POSTCOPY) == 0 || !monitor.can_pass_descriptors()) {
    co_return;
  }
  std::vector<Task<Result<>>> senders;
  std::generate_n(std::back_inserter(senders), kQueuedCommandCount,
                  [&monitor] { return disable_postcopy_until_failure(monitor); });
  std::ignore = co_await run_all(std::move(senders));
}

}  // namespace handoff::qemu
