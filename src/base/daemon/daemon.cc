#include "base/daemon/daemon.h"

#include <google/protobuf/stubs/logging.h>

#include <cstdlib>

#include "base/common/log_thread.h"
#include "base/daemon/certificate_watcher.h"
#include "base/daemon/command_line.h"
#include "base/daemon/metrics_server.h"
#include "base/daemon/process_context.h"
#include "base/daemon/process_setup.h"
#include "base/io/file_util.h"

namespace handoff::daemon {
namespace {

constexpr int kUsageExitCode = 2;

void log_protobuf_message(google::protobuf::LogLevel level, const char* /*file*/, int /*line*/,
                          const std::string& message) {
  if (level == google::protobuf::LOGLEVEL_FATAL) {
    log_fatal_error("protobuf: " + message);
  } else {
    log_warning("protobuf: {:?}", message);
  }
}

// Returns nullptr without --metrics-listen.
Result<std::unique_ptr<MetricsServer>> start_metrics_server(ProcessContext& context) {
  const CommonOptions& options = context.get_options();
  if (options.metrics_address.empty()) {
    return nullptr;
  }
  MetricsServer::Handlers handlers{.check_health = [&context] { return context.check_health(); },
                                   .collect_metrics = [&context] { return context.collect_metrics(); }};
  ASSIGN_OR_RETURN(auto server, MetricsServer::start(options.metrics_address, context.get_tls_context(),
                                                     std::move(handlers)));
  log_info("serving metrics: address={}", server->get_address());
  return server;
}

Result<> run_process(const Definition& definition, const CommonOptions& options) {
  set_log_level(options.log_level);
  RETURN_IF_ERROR(prepare_process());
  start_log_thread();
  google::protobuf::SetLogHandler(log_protobuf_message);
  // Declared before the shards, so that the lock is held until their last write has finished.
  uring::SharedDescriptor lock;
  ASSIGN_OR_RETURN(auto shards, ShardGroup::start({.shard_count = options.shard_count,
                                                   .tls = options.tls,
                                                   .max_poll_duration = options.max_poll_duration}));
  RETURN_IF_ERROR(shards->run_and_wait(0, [&] {
    return create_directories_durably(shards->get_runtime(0).get_file_system(), options.data_directory);
  }));
  if (!definition.inherits_lock) {
    ASSIGN_OR_RETURN(lock, lock_data_directory(options.data_directory));
  }
  log_info("starting {}: name={} data_dir={} shard_count={}", definition.program_name, options.name,
           options.data_directory, options.shard_count);

  const CertificateWatcher certificate_watcher(shards->get_tls_context());
  ProcessContext context(options, std::move(shards));
  const SignalWatcher signal_watcher([&context] { context.request_shutdown(); });
  ASSIGN_OR_RETURN(const auto metrics_server, start_metrics_server(context));
  return context.run_main(definition.run);
}

}  // namespace

int run_daemon(int argc, const char* const* argv, const Definition& definition) {
  const Result<CommandLine> command_line = parse_command_line(argc, argv, definition);
  if (!command_line) {
    fmt::print(stderr, "{0}: {1}\nRun '{0} --help' for usage.\n", definition.program_name,
               command_line.error().message);
    return kUsageExitCode;
  }
  if (command_line->requested_output) {
    fmt::print("{}", *command_line->requested_output);
    return EXIT_SUCCESS;
  }
  const auto run_in_process = [&]() -> Result<int> {
    RETURN_IF_ERROR(run_process(definition, command_line->options));
    log_info("stopped {}: name={}", definition.program_name, command_line->options.name);
    return EXIT_SUCCESS;
  };
  const Result<int> exit_code =
      definition.launch ? definition.launch(command_line->options) : run_in_process();
  if (!exit_code) {
    log_fatal_error(fmt::format("{}: {}", definition.program_name, exit_code.error().message));
    return EXIT_FAILURE;
  }
  flush_log();
  return *exit_code;
}

}  // namespace handoff::daemon
