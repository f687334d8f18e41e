#pragma once

#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "host/nbd/server.h"

namespace handoff::qemu {

// Keeps a QEMU that has sent or received a guest from running it, whichever monitor client asks for that.
//
// QEMU deactivates its block nodes before the last byte of a migration, and starts an incoming one with
// inactive nodes. It activates them before it runs the guest, which rereads the header of each qcow2 image.
// The gate is an NBD export of an empty qcow2 image, whose reads wait while it is closed. They never fail,
// not even if this object is destroyed, because QEMU would skip the node in its next attempt.
// QEMU answers no command while it waits.
//
// libvirt does not resume a paused guest, and would end the source before the commit. The last step of its
// migration still queries the destination's block devices, which reads the bitmap directory of each qcow2
// image. A second export has such a directory, so that step waits at the gate as well.
class ResumeGate {
 public:
  // The gate starts open.
  static Task<Result<std::unique_ptr<ResumeGate>>> listen(std::string socket_path);

  // The first call gives QEMU its block node.
  Task<Result<>> close(QmpClient& monitor);
  // Gives QEMU drives whose query waits, and counts as a request. Precondition: the gate is closed, and
  // QEMU has not begun to load a guest.
  Task<Result<>> block_device_queries(QmpClient& monitor);
  // Precondition: the gate is open.
  Task<> remove_query_drives(QmpClient& monitor);
  // Like close, for the block node that QEMU may have from an earlier daemon.
  void hold_requests();
  void open();

  // Whether QEMU has tried to run the guest since the gate was closed.
  bool has_request() const;
  Task<> wait_for_request() const;
  // Returns once QEMU has shown that it is not frozen, and still waits. Call it at most once after close.
  Task<> wait_for_second_request();

 private:
  class Image;
  class RequestQueue;

  ResumeGate(std::unique_ptr<Listener> listener, std::string socket_path);
  Task<Result<>> add_block_node(QmpClient& monitor);

  bool has_block_node_ = false;
  std::string socket_path_;
  std::shared_ptr<RequestQueue> requests_;
  nbd::Server server_;
};

}  // namespace handoff::qemu
