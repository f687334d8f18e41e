#include "base/daemon/option_set.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/common/names.h"
#include "base/common/units.h"

namespace handoff::daemon {
namespace {

using Arguments = std::vector<std::string>;

template <typename T>
struct QuantityType {
  const char* value_name;
  Result<T> (*parse_value)(std::string_view text);
  std::string (*format_value)(T value);
  T (config::Table::*get_value)(std::string_view key, std::optional<T> default_value,
                                config::Range<T> range) const;
};

template <typename T>
Option make_quantity_option(std::string name, T& target, std::string help, config::Range<T> range,
                            QuantityType<T> type) {
  Option option{std::move(name), std::move(help), type.value_name, type.format_value(target)};
  option.parse_arguments = [&target, range, type](const Arguments& values) -> Result<> {
    ASSIGN_OR_RETURN(target, config::check_range(type.parse_value(values.front()), range, type.format_value));
    return {};
  };
  option.read_key = [&target, range, type](const config::Table& table, const std::string& key) {
    target = (table.*type.get_value)(key, target, range);
  };
  return option;
}

Result<> validate_values(const Arguments& values, const OptionSet::Validator& validate) {
  for (const std::string& value : values) {
    RETURN_IF_ERROR(validate ? validate(value) : Result<>());
  }
  return {};
}

// Makes the strings of the config file pass through option.parse_arguments, like those of the command line.
void set_text_reader(Option& option,
                     Arguments (*get_values)(const config::Table& table, const std::string& key)) {
  option.read_key = [get_values, parse_arguments = option.parse_arguments](const config::Table& table,
                                                                           const std::string& key) {
    const Arguments values = get_values(table, key);
    if (const Result<> status = table.contains(key) ? parse_arguments(values) : Result<>(); !status) {
      table.reject_key(key, status.error().message);
    }
  };
}

}  // namespace

void OptionSet::add_string(std::string name, std::string& target, std::string help, Validator validate) {
  add_custom(std::move(name), target, std::move(help), [&target, validate](const std::string& value) {
    target = value;
    return validate_values({value}, validate);
  });
}

void OptionSet::add_path(std::string name, std::string& target, std::string help) {
  Option& option = options_.emplace_back(Option{std::move(name), std::move(help), "PATH", target});
  option.parse_arguments = [&target](const Arguments& values) -> Result<> {
    std::error_code error;
    target = std::filesystem::absolute(values.front(), error);
    return error ? make_system_error(error.value(), "path " + quote_text(values.front())) : Result<>();
  };
  set_text_reader(option,
                  [](const auto& table, const auto& key) { return Arguments{table.get_path(key, "")}; });
}

void OptionSet::add_strings(std::string name, std::vector<std::string>& target, std::string help,
                            Validator validate) {
  Option& option = options_.emplace_back(
      Option{std::move(name), std::move(help), "TEXT", fmt::format("{}", fmt::join(target, ","))});
  option.is_list = true;
  option.parse_arguments = [&target, validate](const Arguments& values) -> Result<> {
    target = values;
    return validate_values(values, validate);
  };
  set_text_reader(option, [](const auto& table, const auto& key) { return table.get_strings(key); });
}

void OptionSet::add_custom(std::string name, std::string default_text, std::string help,
                           Validator store_value) {
  Option& option =
      options_.emplace_back(Option{std::move(name), std::move(help), "TEXT", std::move(default_text)});
  option.parse_arguments = [store_value](const Arguments& values) { return store_value(values.front()); };
  set_text_reader(option,
                  [](const auto& table, const auto& key) { return Arguments{table.get_string(key, "")}; });
}

void OptionSet::add_integer(std::string name, uint64_t& target, std::string help,
                            config::Range<uint64_t> range) {
  options_.push_back(
      make_quantity_option(std::move(name), target, std::move(help), range,
                           {"COUNT", parse_integer, config::format_number, &config::Table::get_integer}));
}

void OptionSet::add_size(std::string name, uint64_t& target, std::string help,
                         config::Range<uint64_t> range) {
  options_.push_back(make_quantity_option(std::move(name), target, std::move(help), range,
                                          {"SIZE", parse_size, format_size, &config::Table::get_size}));
}

void OptionSet::add_bandwidth(std::string name, uint64_t& target, std::string help,
                              config::Range<uint64_t> range) {
  options_.push_back(
      make_quantity_option(std::move(name), target, std::move(help), range,
                           {"BANDWIDTH", parse_bandwidth, format_bandwidth, &config::Table::get_bandwidth}));
}

void OptionSet::add_duration(std::string name, Duration& target, std::string help,
                             config::Range<Duration> range) {
  options_.push_back(
      make_quantity_option(std::move(name), target, std::move(help), range,
                           {"DURATION", parse_duration, format_duration, &config::Table::get_duration}));
}

}  // namespace handoff::daemon
