#pragma once

#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

// The addresses of the controllers that are registered in etcd, as of a second ago. Nodes and clients learn
// them from any controller.
class ControllerDirectory {
 public:
  explicit ControllerDirectory(MetadataStore& store) : store_(store) {}

  // Returns the key and the value that register a controller. api_address may be empty.
  static Entry make_registration(const std::string& name, const std::string& address,
                                 const std::string& api_address);

  void start_polling() { tasks_.spawn(poll_forever()); }
  const std::vector<std::string>& get_addresses() const { return addresses_; }
  const std::vector<std::string>& get_api_addresses() const { return api_addresses_; }

 private:
  Task<> poll_forever();

  MetadataStore& store_;
  std::vector<std::string> addresses_;
  std::vector<std::string> api_addresses_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
