#include <CLI/CLI.hpp>
#include <future>

#include "base/common/names.h"
#include "base/common/scope_exit.h"
#include "base/common/units.h"
#include "base/daemon/process_setup.h"
#include "base/runtime/shard_group.h"
#include "tools/guest/base_image.h"
#include "tools/guest/guest_service.h"
#include "tools/guest/history_file.h"

namespace handoff::guest {
namespace {

constexpr int kUsageExitCode = 2;

struct ServeOptions {
  std::string host_name;
  std::vector<std::string> addresses;
  std::string history_directory;
  std::string history_limit;
};

struct ImageOptions {
  std::string path;
  std::string size;
  uint64_t image_id = 1;
};

Result<std::vector<std::unique_ptr<HistorySink>>> create_history_sinks(const ServeOptions& options) {
  if (options.history_directory.empty()) {
    return std::vector<std::unique_ptr<HistorySink>>(options.addresses.size());
  }
  ASSIGN_OR_RETURN(const uint64_t limit_bytes, parse_size(options.history_limit));
  return create_history_files(options.history_directory, options.host_name, options.addresses.size(),
                              limit_bytes);
}

Result<> serve_guests(const ServeOptions& options) {
  RETURN_IF_ERROR(validate_name("host", options.host_name));
  RETURN_IF_ERROR(daemon::prepare_process());
  ASSIGN_OR_RETURN(const auto sinks, create_history_sinks(options));
  ASSIGN_OR_RETURN(const auto shards, ShardGroup::start({.shard_count = options.addresses.size()}));

  std::vector<std::unique_ptr<GuestService>> services(options.addresses.size());
  const ScopeExit destroy_services([&] {
    for (size_t index = 0; index < services.size(); ++index) {
      shards->run_and_wait(index, [&]() -> Task<> { co_return services[index].reset(); });
    }
  });
  for (size_t index = 0; index < services.size(); ++index) {
    RETURN_IF_ERROR(shards->run_and_wait(index, [&]() -> Task<Result<>> {
      services[index] = std::make_unique<GuestService>(
          GuestEnvironment{shards->get_runtime(index), options.host_name, sinks[index].get()});
      co_return services[index]->listen(options.addresses[index]);
    }));
  }

  std::promise<void> shutdown_requested;
  const daemon::SignalWatcher signal_watcher([&] { shutdown_requested.set_value(); });
  shutdown_requested.get_future().wait();
  return {};
}

Result<> generate_image(const ImageOptions& options) {
  ASSIGN_OR_RETURN(const uint64_t size, parse_size(options.size));
  ASSIGN_OR_RETURN(const auto shards, ShardGroup::start({}));
  return shards->run_and_wait(0, [&] {
    return write_base_image(shards->get_runtime(0).get_file_system(), options.path, size, options.image_id);
  });
}

int run_program(int argc, char** argv) {
  CLI::App app("Stand-in VMs that do verifiable disk I/O.", "handoff-guest");
  app.require_subcommand(1);

  ServeOptions serve_options;
  CLI::App& serve = *app.add_subcommand("serve", "Run the guests of one host; handoff-host starts this");
  serve.add_option("--host-name", serve_options.host_name, "Name of the host")->required();
  serve.add_option("--listen", serve_options.addresses, "unix:PATH; one event loop for each")->required();
  CLI::Option* limit = serve.add_option("--history-limit", serve_options.history_limit,
                                        "Total size of the host's history files");
  serve.add_option("--history-dir", serve_options.history_directory, "Directory for history files")
      ->needs(limit);

  ImageOptions image_options;
  CLI::App& image = *app.add_subcommand("generate-image", "Write a base image that the checker can verify");
  image.add_option("FILE", image_options.path, "Output file, which is overwritten")->required();
  image.add_option("--size", image_options.size, "Size, such as 64MiB")->required();
  image.add_option("--image-id", image_options.image_id, "Number that distinguishes the image")
      ->capture_default_str();

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  if (const Result<> status = serve.parsed() ? serve_guests(serve_options) : generate_image(image_options);
      !status) {
    fmt::print(stderr, "handoff-guest: {}\n", status.error().message);
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace handoff::guest

int main(int argc, char** argv) { return handoff::guest::run_program(argc, argv); }
