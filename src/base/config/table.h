#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/common/clock.h"
#include "base/config/range.h"

namespace handoff::config {

// As a default value: the key must be present.
inline constexpr std::nullopt_t kRequired = std::nullopt;

// A copyable view of one table of a Document.
//
// A getter never fails. On a missing required key, a wrong type or a value out of range it records an
// error for Document::finish, and returns the default or else the smallest valid value.
class Table {
 public:
  bool contains(std::string_view key) const;
  // For keys that accept several types.
  bool is_string(std::string_view key) const;
  // In file order. For tables whose keys are data, such as a size mix.
  std::vector<std::string> get_keys() const;

  bool get_bool(std::string_view key, std::optional<bool> default_value = kRequired) const;
  std::string get_string(std::string_view key, std::optional<std::string> default_value = kRequired) const;
  // Any string, number or boolean, as the command line would spell it.
  std::string get_scalar_text(std::string_view key) const;
  // A relative path in the file is resolved against the file's directory.
  std::string get_path(std::string_view key, std::optional<std::string> default_value = kRequired) const;
  uint64_t get_integer(std::string_view key, std::optional<uint64_t> default_value = kRequired,
                       Range<uint64_t> range = {}) const;
  // An integer or a finite float.
  double get_number(std::string_view key, std::optional<double> default_value = kRequired,
                    Range<double> range = {}) const;
  // Strings as in base/common/units.h. A size or bandwidth may also be an integer number of bytes.
  uint64_t get_size(std::string_view key, std::optional<uint64_t> default_value = kRequired,
                    Range<uint64_t> range = {}) const;
  uint64_t get_bandwidth(std::string_view key, std::optional<uint64_t> default_value = kRequired,
                         Range<uint64_t> range = {}) const;
  Duration get_duration(std::string_view key, std::optional<Duration> default_value = kRequired,
                        Range<Duration> range = {}) const;

  // Case-insensitive: get_enum<Driver>("driver", {{"qemu", Driver::kQemu}, ...}, Driver::kQemu).
  template <typename Enum>
  Enum get_enum(std::string_view key, const std::vector<std::pair<std::string_view, Enum>>& choices,
                std::optional<std::type_identity_t<Enum>> default_value = kRequired) const {
    if (default_value && !contains(key)) {
      mark_known(key);
      return *default_value;
    }
    std::vector<std::string_view> names;
    names.reserve(choices.size());
    for (const auto& choice : choices) {
      names.push_back(choice.first);
    }
    return choices[get_choice_index(key, names)].second;
  }

  // An absent key yields an empty list or table.
  std::vector<std::string> get_strings(std::string_view key) const;
  Table get_table(std::string_view key) const;
  std::vector<Table> get_tables(std::string_view key) const;

  // Records an error found by the caller, at the line of `key`, or of this table if `key` is absent.
  void reject_key(std::string_view key, std::string_view cause) const;

 private:
  friend class Document;
  struct View;

  explicit Table(std::shared_ptr<const View> view) : view_(std::move(view)) {}

  void mark_known(std::string_view key) const;
  size_t get_choice_index(std::string_view key, const std::vector<std::string_view>& names) const;

  std::shared_ptr<const View> view_;
};

}  // namespace handoff::config
