#include "tests/simulation/random_faults/standalone_disk.h"

#include "host/nbd/uri.h"
#include "tests/support/require_success.h"

namespace handoff::sim {
namespace {

constexpr uint64_t kDiskId = 255;
constexpr Duration kQuiesceTimeout = 1s;

GuestOptions limit_to_one_disk(GuestOptions options) {
  options.disk_count = 1;
  return options;
}

Task<> save_client_state(Guest& client, Future<ExecutionId> saved) {
  saved.set_value(co_await client.save_state());
}

}  // namespace

StandaloneDisk::StandaloneDisk(FaultContext& context, GuestOptions options)
    : context_(context), oracle_("standalone", limit_to_one_disk(options), kDiskId) {
  context.exposure.watch_requests(oracle_);
  context.fleet.create_disk(oracle_.name, oracle_.get_disk_size(), options.has_base_image);
}

Task<> StandaloneDisk::run_commands(Duration max_interval) {
  while (true) {
    co_await sleep_for(context_.random.generate_duration(max_interval));
    const auto disk = co_await context_.fleet.call_with_name<v1::Disk>("GetDisk", oracle_.name);
    const std::string& host_name = context_.select_host().get_name();
    if (!disk || disk->owner().nbd_uri().empty() || context_.random.generate_bool(0.05)) {
      const bool is_takeover = context_.random.generate_bool(0.3);
      const auto exposure = is_takeover ? context_.exposure.expose_vm_to_takeover(oracle_)
                                        : context_.exposure.expose_vm(oracle_);
      std::ignore = co_await context_.fleet.start_attach(
          oracle_.name, host_name, is_takeover ? v1::ATTACH_MODE_TAKEOVER : v1::ATTACH_MODE_ACQUIRE);
    } else if (context_.random.generate_bool(0.05)) {
      std::ignore = co_await context_.fleet.call_with_name("DetachDisk", oracle_.name);
    } else if (disk->owner().nbd_uri() == owner_.nbd_uri()) {
      owner_ = disk->owner();
      co_await transfer_disk(host_name);
    } else if (disk->owner().epoch() > owner_.epoch()) {
      owner_ = disk->owner();
      previous_client_ = std::exchange(client_, connect_client(owner_));
      client_->boot(owner_.epoch());
    }
  }
}

std::unique_ptr<Guest> StandaloneDisk::connect_client(const v1::Attachment& attachment) {
  const nbd::Uri uri = test::require_success(nbd::parse_uri(attachment.nbd_uri()));
  const std::vector<hypervisor::DiskAttachment> disks{
      {.socket_path = uri.socket_path, .export_name = uri.export_name}};
  Node& node = *context_.topology.find_node(attachment.host());
  return node.call([&] {
    return std::make_unique<Guest>(context_.random, node.get_runtime(), node.get_name(), oracle_, disks);
  });
}

Task<> StandaloneDisk::transfer_disk(std::string host_name) {
  Fleet& fleet = context_.fleet;
  const auto incoming = co_await fleet.start_attach(oracle_.name, host_name, v1::ATTACH_MODE_INCOMING);
  if (!incoming) {
    co_return;
  }
  std::unique_ptr<Guest> next_client = connect_client(*incoming);
  const Future<ExecutionId> saved;
  client_->spawn(save_client_state(*client_, saved));
  const std::optional<ExecutionId> state = co_await saved.wait_until(get_time() + kQuiesceTimeout);
  const auto migration = co_await fleet.start_transfer(oracle_.name, host_name);
  // In every other case the next owner counts as a new boot, because another owner may have intervened.
  if (state && migration && migration->nbd_uris_size() == 1 &&
      migration->nbd_uris(0) == incoming->nbd_uri() && migration->epoch() == owner_.epoch() + 1) {
    ++transfer_count_;
    owner_ = *incoming;
    owner_.set_epoch(migration->epoch());
    previous_client_ = std::exchange(client_, std::move(next_client));
    client_->load_state(*state);
  }
  client_->resume();
}

}  // namespace handoff::sim
