#include "cli/client/json_format.h"

#include <fmt/core.h>
#include <google/protobuf/util/time_util.h>

#include <nlohmann/json.hpp>

#include "api/migration.pb.h"
#include "api/node.pb.h"
#include "protocol/enum_names.h"

namespace handoff::client {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::util::TimeUtil;

constexpr int kSingularIndex = -1;

// Both round to a microsecond, which keeps the decimal form short.
double encode_milliseconds(double nanoseconds) { return std::round(nanoseconds / 1e3) / 1e3; }
double encode_seconds(double nanoseconds) { return std::round(nanoseconds / 1e3) / 1e6; }

Json read_element(const Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define READ_ELEMENT(type)                                        \
  (index == kSingularIndex ? reflection.Get##type(message, field) \
                           : reflection.GetRepeated##type(message, field, index))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return READ_ELEMENT(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return READ_ELEMENT(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return READ_ELEMENT(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return READ_ELEMENT(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return READ_ELEMENT(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return READ_ELEMENT(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return READ_ELEMENT(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return wire::get_enum_name(*field->enum_type(), READ_ELEMENT(EnumValue));
    case FieldDescriptor::CPPTYPE_STRING:
      return READ_ELEMENT(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return encode_message(READ_ELEMENT(Message));
  }
#undef READ_ELEMENT
  return nullptr;
}

Json encode_element(const Message& message, const FieldDescriptor* field, int index) {
  Json value = read_element(message, field, index);
  if (field->name().ends_with("_time_ns")) {
    const auto time_ms = value.get<int64_t>() / 1'000'000;
    return time_ms == 0 ? Json() : Json(TimeUtil::ToString(TimeUtil::MillisecondsToTimestamp(time_ms)));
  }
  if (field->name().ends_with("_ns")) {
    return encode_milliseconds(value.get<double>());
  }
  if (field->type() == FieldDescriptor::TYPE_FIXED64) {
    return fmt::format("{:016x}", value.get<uint64_t>());
  }
  return value;
}

// Precondition: the keys of a map are strings.
Json encode_field(const Message& message, const FieldDescriptor* field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (!field->is_repeated()) {
    const bool is_absent = field->has_presence() && !reflection.HasField(message, field);
    return is_absent ? Json() : encode_element(message, field, kSingularIndex);
  }
  Json elements = Json::array();
  for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
    elements.push_back(encode_element(message, field, index));
  }
  if (!field->is_map()) {
    return elements;
  }
  std::map<std::string, Json> sorted_entries;
  for (const Json& entry : elements) {
    sorted_entries.emplace(entry["key"], entry["value"]);
  }
  return sorted_entries;
}

std::string get_json_key(const std::string& field_name) {
  if (!field_name.ends_with("_ns")) {
    return field_name;
  }
  const std::string stem = field_name.substr(0, field_name.rfind('_'));
  return stem.ends_with("_time") ? stem : stem + "_ms";
}

void adapt_drain(const v1::Drain& drain, Json& object) {
  object.erase("pause");
  object.erase("elapsed_ms");
  object.erase("floor_ms");
  object["migrations"] = encode_message(drain.migrations());
  object["pause_ms"] = {{"p50", encode_milliseconds(drain.pause().p50_ns())},
                        {"p99", encode_milliseconds(drain.pause().p99_ns())},
                        {"max", encode_milliseconds(drain.pause().max_ns())}};
  object["pause_count"] = drain.pause().count();
  object["vms_left_behind"] = drain.remaining_vm_count();
  object["drain_seconds"] = encode_seconds(drain.elapsed_ns());
  object["drain_floor_seconds"] = encode_seconds(drain.floor_ns());
}

void flatten_status(const Message& status, Json& object) {
  object.erase("status");
  object.update(encode_message(status));
}

void adapt_migration(const wire::MigrationStatus& status, Json& object) {
  flatten_status(status, object);
  object.erase("migration_id");
  object.erase("destination_group");
  Json& durations = object["phase_durations_ms"] = Json::object();
  for (int phase = 0; phase < status.phase_durations_ns_size(); ++phase) {
    durations[wire::get_enum_name(static_cast<wire::MigrationPhase>(phase))] =
        encode_milliseconds(status.phase_durations_ns(phase));
  }
}

void adapt_storage_server(const v1::StorageServer& server, Json& object) {
  object.update(encode_message(server.status().server()));
  flatten_status(server.status(), object);
  object.erase("server");
  object["name"] = server.name();
}

const char* get_driver_name(const wire::VmSpec& spec) {
  const char* qemu_driver = spec.qemu().uses_libvirt() ? "libvirt" : "qemu";
  return spec.has_qemu() ? qemu_driver : "workload";
}

// The fields of one message type that some paths lead through.
class FieldSelection {
 public:
  FieldSelection(const google::protobuf::Descriptor& descriptor, const std::vector<std::string>& paths) {
    std::map<std::string, std::vector<std::string>> remainders_by_key;
    for (const std::string& path : paths) {
      const size_t dot_index = path.find('.');
      remainders_by_key[path.substr(0, dot_index)].push_back(
          dot_index == std::string::npos ? "" : path.substr(dot_index + 1));
    }
    has_driver_ = &descriptor == wire::VmSpec::descriptor() && remainders_by_key.erase("driver") > 0;
    for (int index = 0; index < descriptor.field_count(); ++index) {
      const FieldDescriptor* field = descriptor.field(index);
      if (auto entry = remainders_by_key.extract(get_json_key(field->name()))) {
        const bool is_partial = field->message_type() != nullptr && !field->is_map() &&
                                std::ranges::count(entry.mapped(), "") == 0;
        fields_.push_back({field, std::move(entry.key()),
                           is_partial
                               ? std::make_unique<FieldSelection>(*field->message_type(), entry.mapped())
                               : nullptr});
      }
    }
    // encode_message derives or changes keys of these.
    is_complete_ = !remainders_by_key.empty() || &descriptor == v1::Drain::descriptor() ||
                   &descriptor == v1::Migration::descriptor() ||
                   &descriptor == v1::StorageServer::descriptor();
  }

  Json encode_fields(const Message& message) const {
    if (is_complete_) {
      return encode_message(message);
    }
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    Json object = Json::object();
    object.get_ref<Json::object_t&>().reserve(fields_.size() + 1);
    for (const auto& [field, key, selection] : fields_) {
      if (selection && field->is_repeated()) {
        Json& elements = object[key] = Json::array();
        for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
          elements.push_back(selection->encode_fields(reflection.GetRepeatedMessage(message, field, index)));
        }
      } else if (selection && reflection.HasField(message, field)) {
        object[key] = selection->encode_fields(reflection.GetMessage(message, field));
      } else {
        object[key] = encode_field(message, field);
      }
    }
    if (has_driver_) {
      object["driver"] = get_driver_name(static_cast<const wire::VmSpec&>(message));
    }
    return object;
  }

 private:
  struct Field {
    const FieldDescriptor* descriptor;
    std::string key;
    // Null if the whole field is selected.
    std::unique_ptr<FieldSelection> selection;
  };

  std::vector<Field> fields_;
  bool has_driver_ = false;
  bool is_complete_ = false;
};

}  // namespace

void visit_encoded_elements(const Message& list, const std::vector<std::string>& paths,
                            const std::function<void(const Json&)>& visit_element) {
  const FieldDescriptor* const field = list.GetDescriptor()->field(0);
  const FieldSelection selection(*field->message_type(), paths);
  const google::protobuf::Reflection& reflection = *list.GetReflection();
  for (int index = 0; index < reflection.FieldSize(list, field); ++index) {
    visit_element(selection.encode_fields(reflection.GetRepeatedMessage(list, field, index)));
  }
}

Json encode_message(const Message& message) {
  Json object = Json::object();
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  // Growth would copy every member, because their keys are const.
  object.get_ref<Json::object_t&>().reserve(descriptor.field_count() + 1);
  for (int index = 0; index < descriptor.field_count(); ++index) {
    object[get_json_key(descriptor.field(index)->name())] = encode_field(message, descriptor.field(index));
  }
  object.erase("next_page_token");
  if (const auto* drain = dynamic_cast<const v1::Drain*>(&message)) {
    adapt_drain(*drain, object);
  } else if (const auto* migration = dynamic_cast<const v1::Migration*>(&message)) {
    adapt_migration(migration->status(), object);
  } else if (const auto* server = dynamic_cast<const v1::StorageServer*>(&message)) {
    adapt_storage_server(*server, object);
  } else if (dynamic_cast<const wire::LogLayout*>(&message) != nullptr) {
    object.erase("label");
  } else if (dynamic_cast<const wire::LibvirtDomain*>(&message) != nullptr) {
    for (const char* key :
         {"xml", "live_xml", "nvram", "nvram_size", "nvram_crc32c", "digest", "disk_digest"}) {
      object.erase(key);
    }
  } else if (const auto* spec = dynamic_cast<const wire::VmSpec*>(&message)) {
    object["driver"] = get_driver_name(*spec);
  }
  return object;
}

}  // namespace handoff::client
