#pragma once

#include <google/protobuf/message.h>

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace handoff::client {

using Json = nlohmann::ordered_json;

// Returns every field. Integers are numbers, except that a fixed64 (a random ID) is a hexadecimal string.
// X_time_ns becomes the RFC 3339 string X_time, and any other X_ns becomes X_ms. Enums are lower-case
// names. Absent messages, optional fields and times are null.
//
// A Drain has the fields that `host drain` and `bench run` share: pause_ms, migrations, vms_left_behind,
// drain_seconds, drain_floor_seconds, dirty_bytes_at_start and base_refetch_bytes. A Migration and a
// StorageServer have the fields of their `status` at the top level.
Json encode_message(const google::protobuf::Message& message);
// Encodes the elements of the first field of `list` one at a time, like encode_message. It may omit what no
// path leads to. A path has dots between its keys, and continues in each element of an array: "spec.name".
void visit_encoded_elements(const google::protobuf::Message& list, const std::vector<std::string>& paths,
                            const std::function<void(const Json&)>& visit_element);

}  // namespace handoff::client
