#pragma once

#include <map>
#include <span>

#include "api/commands.h"
#include "cli/client/api_client.h"
#include "cli/framework/interrupt.h"

namespace handoff::cli {

// The validated values of every parameter of a command, by Parameter::name.
using Arguments = std::map<std::string, std::vector<std::string>, std::less<>>;

// One run of a command: its arguments and its cluster.
class Invocation {
 public:
  Invocation(std::span<const char* const> command_line, Arguments arguments, std::string config_option,
             bool is_json)
      : command_line_(command_line),
        arguments_(std::move(arguments)),
        config_option_(std::move(config_option)),
        is_json_(is_json) {}

  // Precondition of each: the command has a parameter `name` of the corresponding type.
  bool has_argument(std::string_view name) const { return !get_strings(name).empty(); }
  const std::vector<std::string>& get_strings(std::string_view name) const;
  // Empty if the argument is absent.
  std::string get_string(std::string_view name) const;
  std::optional<uint64_t> get_integer(std::string_view name) const;
  std::optional<uint64_t> get_size(std::string_view name) const;
  std::optional<uint64_t> get_bandwidth(std::string_view name) const;
  std::optional<Duration> get_duration(std::string_view name) const;
  std::map<std::string, std::string> get_assignments(std::string_view name) const;

  // The unparsed words, starting with the program's name.
  std::span<const char* const> get_command_line() const { return command_line_; }
  bool is_json() const { return is_json_; }
  // Returning the result makes the exit code 2.
  Failure make_usage_error(std::string message);
  bool has_usage_error() const { return has_usage_error_; }

  bool has_config_option() const { return !config_option_.empty(); }
  // Returns --config, or else HANDOFF_CONFIG. If it is empty, the next three methods return a usage error.
  std::string get_config_path() const;
  Result<client::ClientConfig> load_config();
  Result<const client::ApiClient*> get_client();

  template <typename Request, typename Response>
  Result<Response> call(const client::Method<Request, Response>& method,
                        const std::type_identity_t<Request>& request = {}) {
    ASSIGN_OR_RETURN(const client::ApiClient* const client, get_client());
    if constexpr (requires { request.page_token(); }) {
      return client->list_all(method, request);
    } else {
      if (!api::is_recorded_command(method.name)) {
        return client->call(method, request);
      }
      // The command continues, so the user needs its ID.
      catch_interrupts();
      return client->call(method, request, std::nullopt, check_interrupt);
    }
  }

 private:
  const std::span<const char* const> command_line_;
  const Arguments arguments_;
  const std::string config_option_;
  const bool is_json_;
  bool has_usage_error_ = false;
  std::unique_ptr<client::ApiClient> client_;
};

}  // namespace handoff::cli
