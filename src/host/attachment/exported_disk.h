#pragma once

#include "base/io/block_device.h"
#include "host/attachment/access_control.h"
#include "host/attachment/disk_limiter.h"

namespace handoff::attachment {

// The error for a request that the hypervisor will repeat: ENOSPC. QEMU's default policy repeats a write
// after it. Storage never causes it for a read, so a hypervisor can repeat a read and still report EIO to the
// guest.
Error make_interruption_error();

// Only the hypervisor repeats a request that an interruption has failed.
enum class ClientKind { kHypervisor, kOther };

// What all clients of one disk share. It outlasts a replacement of the group's DiskSet.
struct DiskAccount {
  DiskAccount(TrafficMeter& meter, GroupId group_id, std::string disk_name)
      : counters(meter, group_id, std::move(disk_name)) {}

  DiskLimiter limiter;
  TrafficMeter::Disk counters;
};

// The device behind an NBD export: one cached disk, subject to its group's AccessControl.
class ExportedDisk final : public BlockDevice {
 public:
  ExportedDisk(AccessControl& access, size_t disk_index, ClientKind client_kind,
               std::shared_ptr<DiskAccount> account)
      : access_(access), disk_index_(disk_index), client_kind_(client_kind), account_(std::move(account)) {}

  void set_disk_index(size_t disk_index) { disk_index_ = disk_index; }
  void set_size_limit_exemption(bool is_exempt) { is_exempt_from_size_limits_ = is_exempt; }

  uint64_t get_size() const override;
  Task<Result<BufferList>> read(ByteRange range) override;
  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override;
  Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access) override;
  Task<Result<>> flush() override;
  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope scope) override;

 private:
  // Runs a request, unless `size` exceeds the limit of its kind. The hypervisor's request then fails, and
  // another client's waits until the limit has ended.
  template <typename Operation>
  std::invoke_result_t<Operation&, cache::CachedDisk&> run_limited_request(RequestType type, uint64_t size,
                                                                           Operation operation);
  // Counts `request` if it succeeds, and returns when the disk's rate limits permit. data_size is 0 without a
  // payload.
  template <typename RequestTask>
  RequestTask account_request(RequestType type, uint64_t data_size, RequestTask request);

  AccessControl& access_;
  size_t disk_index_;
  ClientKind client_kind_;
  bool is_exempt_from_size_limits_ = false;
  std::shared_ptr<DiskAccount> account_;
};

}  // namespace handoff::attachment
