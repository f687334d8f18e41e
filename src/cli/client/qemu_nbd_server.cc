#include "cli/client/qemu_nbd_server.h"

#include <boost/algorithm/string/trim.hpp>
#include <filesystem>

#include "base/common/scope_exit.h"
#include "base/io/file_util.h"
#include "base/process/process_handle.h"
#include "base/uring/system_call.h"
#include "host/nbd/client.h"

namespace handoff::client {
namespace {

constexpr Duration kConnectRetryInterval = 5ms;

}  // namespace

Result<> use_scratch_directory(const std::function<Result<>(const std::string& directory)>& function) {
  // Not in TMPDIR, whose length could exceed the limit for socket paths.
  std::string directory = "/tmp/handoff-import-XXXXXX";
  RETURN_IF_ERROR(
      uring::check_system_call(mkdtemp(directory.data()) != nullptr ? 0 : -1, "create", directory));
  const ScopeExit remove_directory([&directory] {
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  });
  return function(directory);
}

QemuNbdServer::~QemuNbdServer() {
  run_task([this]() -> Task<> {
    device_.reset();
    process_.reset();
    co_return;
  });
}

Result<> QemuNbdServer::start_server(const QemuImage& image, const std::string& access_option) {
  return use_scratch_directory([&](const std::string& directory) {
    return run_request([&] { return start_process(image, access_option, directory); });
  });
}

Result<> QemuNbdServer::stop_server() {
  return run_request([this]() -> Task<Result<>> {
    device_.reset();
    CO_ASSIGN_OR_RETURN(const ExitStatus status, co_await process_->wait_for_exit());
    if (status.exit_code != 0) {
      co_return make_error(ErrorCode::kIoError, "qemu-nbd did not close the image: exit_code={} signal={}",
                           status.exit_code.value_or(0), status.signal_number.value_or(0));
    }
    co_return {};
  });
}

Task<Result<>> QemuNbdServer::start_process(QemuImage image, std::string access_option,
                                            std::string directory) {
  const std::string socket_path = directory + "/nbd.sock";
  const std::string log_path = directory + "/qemu-nbd.log";
  CO_ASSIGN_OR_RETURN(process_,
                      image.start_program({"qemu-nbd", access_option, "--socket", socket_path}, log_path));
  const Result<> connected = co_await connect_to_process(socket_path);
  if (connected) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const Buffer log,
                      co_await read_file(shards_->get_runtime(0).get_file_system(), log_path));
  co_return make_error(
      ErrorCode::kInvalidArgument, "cannot decode the {} image: {}", image.format,
      log.empty() ? connected.error().message : boost::trim_copy(std::string(log.as_string_view())));
}

Task<Result<>> QemuNbdServer::connect_to_process(std::string socket_path) {
  CO_ASSIGN_OR_RETURN(const auto process, uring::ProcessHandle::open(process_->get_identity()));
  while (!process.has_exited()) {
    if (auto stream = co_await shards_->get_runtime(0).get_network().connect("unix:" + socket_path)) {
      CO_ASSIGN_OR_RETURN(device_, co_await nbd::open_export(std::move(*stream), "", kRequestTimeout));
      size_ = device_->get_size();
      co_return {};
    }
    co_await sleep_for(kConnectRetryInterval);
  }
  co_return make_error(ErrorCode::kUnavailable, "qemu-nbd exited");
}

}  // namespace handoff::client
