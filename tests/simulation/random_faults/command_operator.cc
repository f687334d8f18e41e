#include "tests/simulation/random_faults/command_operator.h"

#include <fmt/ranges.h>

#include "base/common/log.h"
#include "protocol/limits.h"
#include "tests/support/require_success.h"

namespace handoff::sim {
namespace {

using Kind = NameCommand::Kind;

// Of the disk and of the image.
constexpr char kReusedName[] = "reused";
constexpr char kHostName[] = "host-0";
// The version of a VM is its memory above this, in MiB. That of a disk is its size, and that of an image
// its contents.
constexpr uint64_t kBaseMemorySize = 64 * kMiB;
constexpr Duration kFinalTimeout = 150s;

template <typename Response>
Result<> discard_response(const Result<Response>& response) {
  return response ? Result<>() : Failure(response.error());
}

template <typename Records>
std::set<std::string> list_names(const Records& records) {
  std::set<std::string> names;
  for (const auto& record : records) {
    names.insert(record.name());
  }
  return names;
}

}  // namespace

CommandOperator::CommandOperator(FaultContext& context, GuestOptions vm_options, bool has_cordons)
    : context_(context), vm_(fleet_.create_vm(0, vm_options)) {
  vm_.is_reserved = true;
  context.exposure.watch_requests(vm_);
  test::require_success(fleet_.run(fleet_.stop_vm(vm_, "DeleteVm")));
  other_disk_names_ =
      list_names(test::require_success(fleet_.run(fleet_.call_api<v1::DiskList>("ListDisks"))).disks());
  oracles_.try_emplace(Subject::kDisk, fmt::format("disk={}", kReusedName), NameState());
  oracles_.try_emplace(Subject::kImage, fmt::format("image={}", kReusedName), NameState());
  oracles_.try_emplace(Subject::kVm, "vm=" + vm_.name, NameState());
  if (has_cordons) {
    oracles_.try_emplace(Subject::kCordon, fmt::format("host={}", kHostName), NameState{.version = 1});
  }
}

void CommandOperator::start_commands(Duration max_interval) {
  for (const auto& [subject, oracle] : oracles_) {
    tasks_.spawn(run_commands(subject, max_interval));
  }
}

Task<> CommandOperator::run_commands(Subject subject, Duration max_interval) {
  while (!is_stopping_) {
    co_await sleep_for(context_.random.generate_duration(max_interval));
    if (context_.random.generate_bool(0.1)) {
      std::ignore = co_await judge_lists();
    } else if (context_.random.generate_bool(0.5)) {
      std::ignore = co_await judge_query(subject);
    } else {
      const NameCommand command = generate_command(subject);
      const Result<> result = co_await send_command(subject, command);
      log_info("command returned: subject={} kind={} version={} {}", static_cast<int>(subject),
               static_cast<int>(command.kind), command.created.version,
               result ? "success"
                      : fmt::format("{}: {}", get_error_name(result.error().code), result.error().message));
      ++counts_[result ? "succeeded" : CommandOracle::is_pending(result.error()) ? "pending" : "rejected"];
      CommandOracle& oracle = oracles_.at(subject);
      oracle.record_command(command, result);
      if (subject == Subject::kVm && std::ranges::none_of(oracle.get_states(), &NameState::is_enabled)) {
        vm_.record_stop();
      }
    }
  }
}

NameCommand CommandOperator::generate_command(Subject subject) {
  Scheduler& random = context_.random;
  // A cordon is short, because it hinders the migrations.
  if (subject == Subject::kCordon) {
    return {random.generate_bool(0.25) ? Kind::kEnable : Kind::kDisable};
  }
  if (subject == Subject::kVm && random.generate_bool(0.5)) {
    return {random.generate_bool(0.5) ? Kind::kEnable : Kind::kDisable};
  }
  if (random.generate_bool(0.4)) {
    return {Kind::kDelete};
  }
  return {Kind::kCreate, {++last_version_, subject == Subject::kVm && random.generate_bool(0.5)}};
}

Task<Result<>> CommandOperator::send_command(Subject subject, NameCommand command) {
  if (subject == Subject::kVm) {
    co_return co_await send_vm_command(command);
  }
  if (subject == Subject::kCordon) {
    const char* const method_name = command.kind == Kind::kEnable ? "CordonHost" : "UncordonHost";
    co_return discard_response(co_await fleet_.call_with_name(method_name, kHostName));
  }
  if (command.kind == Kind::kDelete) {
    const char* const method_name = subject == Subject::kDisk ? "DeleteDisk" : "DeleteImage";
    co_return discard_response(co_await fleet_.call_with_name(method_name, kReusedName));
  }
  if (subject == Subject::kImage) {
    co_return co_await import_image(command.created.version);
  }
  co_return discard_response(co_await fleet_.start_disk_creation(kReusedName, command.created.version * kMiB,
                                                                 /*has_base_image=*/false));
}

Task<Result<>> CommandOperator::send_vm_command(NameCommand command) {
  if (command.kind == Kind::kDelete || command.kind == Kind::kDisable) {
    co_return discard_response(
        co_await fleet_.stop_vm(vm_, command.kind == Kind::kDelete ? "DeleteVm" : "StopVm"));
  }
  if (command.kind == Kind::kEnable || command.created.is_enabled) {
    vm_.record_start_request();
  }
  if (command.kind == Kind::kEnable) {
    const auto start = context_.exposure.record_start_command(vm_);
    co_return discard_response(co_await fleet_.call_with_name("StartVm", vm_.name));
  }
  v1::CreateVmRequest request = fleet_.make_vm_request(vm_);
  request.mutable_spec()->set_memory_bytes(kBaseMemorySize + command.created.version * kMiB);
  request.set_is_stopped(!command.created.is_enabled);
  co_return discard_response(co_await fleet_.call_api("CreateVm", request));
}

Task<Result<>> CommandOperator::import_image(uint64_t version) {
  v1::ImportImageRequest request;
  request.mutable_header()->set_name(kReusedName);
  request.mutable_header()->set_size(kSectorSize);
  SimulatedControllers::Messages requests{request.SerializeAsString()};
  request.mutable_chunk()->set_data(fmt::format("{:{}}", version, kSectorSize));
  requests.push_back(request.SerializeAsString());
  request.set_finish(true);
  requests.push_back(request.SerializeAsString());
  co_return discard_response(co_await fleet_.controllers.call_leader("ImportImage", std::move(requests)));
}

Task<Result<NameState>> CommandOperator::query_state(Subject subject) {
  if (subject == Subject::kDisk) {
    CO_ASSIGN_OR_RETURN(const auto disk, co_await fleet_.call_with_name<v1::Disk>("GetDisk", kReusedName));
    co_return NameState{disk.size() / kMiB};
  }
  if (subject == Subject::kImage) {
    v1::ExportVolumeRequest request;
    request.set_image(kReusedName);
    CO_ASSIGN_OR_RETURN(const auto chunk, co_await fleet_.call_api<v1::DataChunk>("ExportVolume", request));
    co_return NameState{std::stoull(chunk.data())};
  }
  if (subject == Subject::kCordon) {
    CO_ASSIGN_OR_RETURN(const auto host, co_await fleet_.call_with_name<v1::Host>("GetHost", kHostName));
    co_return NameState{1, host.is_cordoned()};
  }
  CO_ASSIGN_OR_RETURN(const auto vm, co_await fleet_.call_with_name<v1::Vm>("GetVm", vm_.name));
  co_return NameState{(vm.spec().memory_bytes() - kBaseMemorySize) / kMiB,
                      vm.state() != v1::VM_STATE_STOPPED && vm.state() != v1::VM_STATE_STOPPING};
}

Task<Result<>> CommandOperator::judge_query(Subject subject) {
  const Result<NameState> state = co_await query_state(subject);
  if (!state && state.error().code != ErrorCode::kNotFound) {
    co_return Failure(state.error());
  }
  // A leader that has heard the reports, and cannot open the catalog, has no way to notice such a restore.
  if (const auto restore_time = context_.unwitnessed_restore_time;
      restore_time && context_.random.get_elapsed_time() >= *restore_time + wire::kReportInterval &&
      !fleet_.controllers.is_catalog_writable()) {
    ++counts_["unjudged_queries"];
    co_return make_error(ErrorCode::kUnavailable, "the catalog is read-only");
  }
  ++counts_["queries"];
  oracles_.at(subject).record_query(state ? *state : NameState());
  co_return {};
}

Task<Result<>> CommandOperator::judge_lists() {
  CO_ASSIGN_OR_RETURN(const auto disks, co_await fleet_.call_api<v1::DiskList>("ListDisks"));
  std::set<std::string> allowed_disk_names = context_.deleted_disk_names;
  std::erase_if(other_disk_names_,
                [&](const std::string& name) { return allowed_disk_names.contains(name); });
  allowed_disk_names.insert(kReusedName);
  judge_names("disks", list_names(disks.disks()), other_disk_names_, allowed_disk_names);
  CO_ASSIGN_OR_RETURN(const auto images, co_await fleet_.call_api<v1::ImageList>("ListImages"));
  judge_names("images", list_names(images.images()), {kImageName}, {kReusedName});
  CO_ASSIGN_OR_RETURN(const auto vms, co_await fleet_.call_api<v1::VmList>("ListVms"));
  std::set<std::string> required_names;
  std::set<std::string> allowed_names;
  for (const auto& [name, vm] : fleet_.vms) {
    (vm.deletions.sent_count == 0 ? required_names : allowed_names).insert(name);
  }
  judge_names("vms", list_names(vms.vms()), required_names, allowed_names);
  co_return {};
}

void CommandOperator::judge_names(std::string_view kind, std::set<std::string> names,
                                  const std::set<std::string>& required,
                                  const std::set<std::string>& allowed) {
  std::erase_if(names, [&](const std::string& name) { return allowed.contains(name); });
  if (names != required && list_verdict_) {
    list_verdict_ = make_error(ErrorCode::kCorruption, "violation: the {} are [{}] instead of [{}]", kind,
                               fmt::join(names, ", "), fmt::join(required, ", "));
    log_error("{}", list_verdict_.error().message);
  }
}

Task<Result<>> CommandOperator::check_names() {
  const auto judge_all_names = [this]() -> Task<Result<>> {
    if (!tasks_.empty()) {
      co_return make_error(ErrorCode::kTimeout, "a command or a query has not returned");
    }
    // A pending start may wait for the cordons of interrupted drains.
    for (size_t index = 0; index < fleet_.hosts.size() && !oracles_.contains(Subject::kCordon); ++index) {
      std::ignore = co_await fleet_.call_with_name("UncordonHost", fleet_.hosts[index].get_name());
    }
    v1::ListCommandsRequest request;
    request.set_only_pending(true);
    CO_ASSIGN_OR_RETURN(const auto list, co_await fleet_.call_api<v1::CommandList>("ListCommands", request));
    if (!list.commands().empty()) {
      co_return make_error(ErrorCode::kTimeout, "commands stay pending: {}", list.ShortDebugString());
    }
    for (const auto& [subject, oracle] : oracles_) {
      CO_RETURN_IF_ERROR(co_await judge_query(subject));
    }
    CO_RETURN_IF_ERROR(co_await judge_lists());
    const Result<> deletion = co_await send_command(Subject::kImage, {Kind::kDelete});
    oracles_.at(Subject::kImage).record_command({Kind::kDelete}, deletion);
    co_return deletion || deletion.error().code == ErrorCode::kNotFound ? Result<>() : deletion;
  };
  const TimePoint deadline = get_time() + kFinalTimeout;
  Result<> result;
  while (!(result = co_await judge_all_names()) && get_time() < deadline) {
    co_await sleep_for(100ms);
  }
  CO_RETURN_IF_ERROR(get_verdict());
  co_return result;
}

Result<> CommandOperator::get_verdict() const {
  for (const auto& [subject, oracle] : oracles_) {
    RETURN_IF_ERROR(oracle.get_verdict());
  }
  return list_verdict_;
}

}  // namespace handoff::sim
