#include "host/directory/host_directory.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/io/combinators.h"
#include "base/io/file_util.h"
#include "protocol/cluster_id.h"
#include "protocol/methods/controller_client.h"
#include "protocol/methods/report_methods.h"
#include "protocol/text_format.h"

namespace handoff::host {
namespace {

// Guests wait for a restart. A controller that answers later still refuses the host's reports.
constexpr Duration kClusterCheckTimeout = 500ms;
constexpr Duration kIdentityRetryInterval = 5s;

std::string get_identity_path(const HostOptions& options) {
  return options.data_directory + "/host-identity";
}
std::string get_witness_path(const HostOptions& options) { return options.data_directory + "/witnesses"; }

Task<HostIdentity> read_identity(FileSystem& file_system, const HostOptions& options) {
  const Result<Buffer> text = co_await read_file(file_system, get_identity_path(options), kMiB);
  HostIdentity identity;
  if (!text || !wire::parse_text_message(text->as_string_view(), identity)) {
    identity.Clear();
  }
  co_return identity;
}

}  // namespace

Task<Result<>> check_data_directory(Runtime& runtime, const HostOptions& options) {
  const HostIdentity identity = co_await read_identity(runtime.get_file_system(), options);
  if (!identity.name().empty() && identity.name() != options.name) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "{} is the data directory of host {}, or a copy of it; {} needs its own or an empty one",
        options.data_directory, quote_text(identity.name()), options.name);
  }
  if (identity.cluster_id() == 0 || options.controller_addresses.empty()) {
    co_return {};
  }
  wire::ControllerClient controller(runtime, options.controller_addresses);
  const auto cluster =
      co_await run_with_timeout(controller.call(wire::kGetClusterId, wire::Empty(), kClusterCheckTimeout),
                                kClusterCheckTimeout, "the check");
  co_return wire::check_cluster_id(options.data_directory, ClusterId(identity.cluster_id()),
                                   ClusterId(cluster ? cluster->cluster_id() : 0));
}

Task<> HostDirectory::load_files() {
  identity_ = co_await read_identity(file_system_, options_);
  wire::WitnessList list;
  co_await wire::read_witness_file(file_system_, get_witness_path(options_), list);
  for (const wire::ServerWitness& witness : list.witnesses()) {
    witnesses_[{ServerId(witness.server_id()), witness.shard_index()}] = witness;
  }
}

void HostDirectory::adopt_cluster_id(ClusterId cluster_id) {
  if (cluster_id == 0 || identity_.cluster_id() != 0) {
    return;
  }
  identity_.set_name(options_.name);
  identity_.set_cluster_id(cluster_id);
  identity_scope_.spawn([this]() -> Task<> {
    std::string text;
    google::protobuf::TextFormat::PrintToString(identity_, &text);
    while (!co_await replace_file(file_system_, get_identity_path(options_), Buffer::copy_from(text))) {
      co_await sleep_for(kIdentityRetryInterval);
    }
  });
}

std::vector<wire::ServerWitness> HostDirectory::list_witnesses() const {
  std::vector<wire::ServerWitness> witnesses;
  witnesses.reserve(witnesses_.size());
  for (const auto& [key, witness] : witnesses_) {
    witnesses.push_back(witness);
  }
  return witnesses;
}

void HostDirectory::add_witnesses(const std::vector<wire::ServerWitness>& witnesses) {
  for (const wire::ServerWitness& witness : witnesses) {
    if (wire::ServerWitness& highest = witnesses_[{ServerId(witness.server_id()), witness.shard_index()}];
        witness.durable_counter() > highest.durable_counter()) {
      highest = witness;
      has_unsaved_witnesses_ = true;
    }
  }
}

Task<> HostDirectory::save_witnesses() {
  const Semaphore::Permit permit = co_await witness_file_mutex_.acquire();
  if (!std::exchange(has_unsaved_witnesses_, false)) {
    co_return;
  }
  wire::WitnessList list;
  for (const auto& [key, witness] : witnesses_) {
    *list.add_witnesses() = witness;
  }
  const Result<> saved = co_await wire::write_witness_file(file_system_, get_witness_path(options_), list);
  if (!saved) {
    has_unsaved_witnesses_ = true;
    log_warning("cannot save the witnessed counters: error={}", saved.error().message);
  }
}

}  // namespace handoff::host
