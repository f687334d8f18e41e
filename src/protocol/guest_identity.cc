#include "protocol/guest_identity.h"

#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <regex>

#include "base/common/names.h"

namespace handoff::wire {
namespace {

constexpr size_t kMaxSerialSize = 20;
constexpr size_t kSerialHashSize = 12;

std::string make_name_based_uuid(const std::string& path) {
  return to_string(boost::uuids::name_generator_sha1(boost::uuids::ns::url())("handoff:" + path));
}

}  // namespace

std::string make_disk_serial(const std::string& disk_name) {
  if (disk_name.size() <= kMaxSerialSize) {
    return disk_name;
  }
  const std::string hash = make_name_based_uuid("disk/" + disk_name);
  // No name contains '+', and udev does not replace it in /dev/disk/by-id.
  return disk_name.substr(0, kMaxSerialSize - kSerialHashSize - 1) + "+" +
         hash.substr(hash.size() - kSerialHashSize);
}

std::string make_vm_uuid(uint64_t cluster_id, const std::string& vm_name) {
  return make_name_based_uuid(fmt::format("vm/{:016x}/{}", cluster_id, vm_name));
}

Result<> validate_optional_uuid(const std::string& uuid) {
  static const std::regex kUuid("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}", std::regex::icase);
  if (!uuid.empty() && !std::regex_match(uuid, kUuid)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "uuid {} does not have the form 01234567-89ab-cdef-0123-456789abcdef",
                      quote_text(uuid));
  }
  return {};
}

}  // namespace handoff::wire
