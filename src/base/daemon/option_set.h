#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/config/table.h"

namespace handoff::daemon {

struct Option {
  std::string name;
  std::string help;
  // Shown by --help.
  std::string value_name;
  std::string default_text;
  bool is_list = false;
  // Stores the command-line values. Unless is_list, there is exactly one.
  std::function<Result<>(const std::vector<std::string>& values)> parse_arguments;
  // Stores the value of `key` if the table has it, and otherwise keeps the default.
  std::function<void(const config::Table& table, const std::string& key)> read_key;
};

// Declares each option once. "cache-size" is the flag `--cache-size` and the key `cache_size` of
// `--config FILE`; the flag takes precedence. The value of `target` at declaration is the default.
// `target` must outlive the set.
class OptionSet {
 public:
  using Validator = std::function<Result<>(const std::string& value)>;

  void add_string(std::string name, std::string& target, std::string help, Validator validate = nullptr);
  // A given path becomes absolute. In the config file it is relative to that file.
  void add_path(std::string name, std::string& target, std::string help);
  // A repeated or comma-separated flag; an array in the config file.
  void add_strings(std::string name, std::vector<std::string>& target, std::string help,
                   Validator validate = nullptr);
  void add_integer(std::string name, uint64_t& target, std::string help, config::Range<uint64_t> range = {});
  void add_size(std::string name, uint64_t& target, std::string help, config::Range<uint64_t> range = {});
  // In bytes per second.
  void add_bandwidth(std::string name, uint64_t& target, std::string help,
                     config::Range<uint64_t> range = {});
  void add_duration(std::string name, Duration& target, std::string help, config::Range<Duration> range = {});
  // A string that `store_value` parses and stores.
  void add_custom(std::string name, std::string default_text, std::string help, Validator store_value);

  // Replaces the default that --help shows for the option that was added last.
  void set_default_text(std::string text) { options_.back().default_text = std::move(text); }

  const std::vector<Option>& get_options() const { return options_; }

 private:
  std::vector<Option> options_;
};

}  // namespace handoff::daemon
