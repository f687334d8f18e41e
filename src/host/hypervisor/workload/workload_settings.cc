#include "host/hypervisor/workload/workload_settings.h"

#include <strings.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <sstream>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "base/common/units.h"
#include "base/config/range.h"

namespace handoff::workload {
namespace {

using google::protobuf::FieldDescriptor;

// So that a VM without a memory size also has a memory copy and a final pass.
constexpr uint64_t kDefaultPopulatedSize = 1 * kMiB;

const FieldDescriptor* find_field(std::string_view key) {
  std::string stem(key);
  std::ranges::replace(stem, '-', '_');
  for (const char* suffix : {"", "_bytes", "_ns"}) {
    if (const FieldDescriptor* field = wire::WorkloadSpec::descriptor()->FindFieldByName(stem + suffix)) {
      return field;
    }
  }
  return nullptr;
}

Result<bool> parse_bool(const std::string& text) {
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "expected true or false, found {}", quote_text(text));
  }
  return text == "true";
}

Result<double> parse_number(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !std::isfinite(value)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a number", quote_text(text));
  }
  return value;
}

// The suffix of a field's name is its unit.
Result<uint64_t> parse_quantity(const FieldDescriptor& field, const std::string& text) {
  if (field.number() == wire::WorkloadSpec::kFlushIntervalNsFieldNumber &&
      strcasecmp(text.c_str(), "never") == 0) {
    return 0;
  }
  if (field.name().ends_with("_ns")) {
    ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
    return duration.count();
  }
  if (field.name().ends_with("_rate")) {
    return parse_bandwidth(text);
  }
  return field.name().ends_with("_bytes") ? parse_size(text) : parse_integer(text);
}

Result<> append_list_entry(wire::WorkloadSpec& spec, const FieldDescriptor& field, const std::string& entry) {
  const size_t separator = entry.find(':');
  const bool has_second_value = separator != std::string::npos;
  ASSIGN_OR_RETURN(const uint64_t bytes, parse_size(entry.substr(0, separator)));
  if (field.number() == wire::WorkloadSpec::kSizesFieldNumber) {
    ASSIGN_OR_RETURN(const double weight, parse_number(has_second_value ? entry.substr(separator + 1) : "1"));
    wire::RequestSize& size = *spec.add_sizes();
    size.set_bytes(bytes);
    size.set_weight(weight);
    return {};
  }
  ASSIGN_OR_RETURN(const uint64_t stride, parse_size(has_second_value ? entry.substr(separator + 1) : entry));
  wire::AgingPass& pass = *spec.add_aging_passes();
  pass.set_bytes(bytes);
  pass.set_stride_bytes(stride);
  return {};
}

}  // namespace

bool is_setting_key(std::string_view key) { return find_field(key) != nullptr; }

Result<> apply_setting(wire::WorkloadSpec& spec, std::string_view key, const std::string& text) {
  const FieldDescriptor* const field = find_field(key);
  if (field == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "unknown workload setting {}", quote_text(key));
  }
  const google::protobuf::Reflection& reflection = *spec.GetReflection();
  if (field->is_repeated()) {
    std::istringstream entries(text);
    for (std::string entry; std::getline(entries, entry, ',');) {
      RETURN_IF_ERROR(append_list_entry(spec, *field, entry));
    }
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_BOOL) {
    ASSIGN_OR_RETURN(const bool value, parse_bool(text));
    reflection.SetBool(&spec, field, value);
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_DOUBLE) {
    ASSIGN_OR_RETURN(const double value, parse_number(text));
    reflection.SetDouble(&spec, field, value);
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT32) {
    ASSIGN_OR_RETURN(const uint64_t value, config::check_range<uint64_t>(parse_integer(text), {0, UINT32_MAX},
                                                                         config::format_number<uint64_t>));
    reflection.SetUInt32(&spec, field, value);
  } else {
    ASSIGN_OR_RETURN(const uint64_t value, parse_quantity(*field, text));
    reflection.SetUInt64(&spec, field, value);
  }
  return {};
}

Result<> populate_memory(wire::VmSpec& spec) {
  wire::WorkloadSpec& workload = *spec.mutable_workload();
  if (!workload.has_populated_memory_bytes()) {
    workload.set_populated_memory_bytes(spec.memory_bytes() > 0 ? spec.memory_bytes()
                                                                : kDefaultPopulatedSize);
  }
  if (spec.memory_bytes() > 0 && workload.populated_memory_bytes() > spec.memory_bytes()) {
    return make_error(ErrorCode::kInvalidArgument, "populated_memory={} exceeds memory={}",
                      format_size(workload.populated_memory_bytes()), format_size(spec.memory_bytes()));
  }
  return {};
}

}  // namespace handoff::workload
