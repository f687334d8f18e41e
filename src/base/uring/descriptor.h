#pragma once

#include <unistd.h>

#include <memory>

#include "base/common/result.h"

namespace handoff::uring {

// Owns a file descriptor. A negative number, as a failed system call returns, means none.
class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  ~Descriptor() {
    if (is_valid()) {
      ::close(number_);
    }
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;

  int get() const { return number_; }
  bool is_valid() const { return number_ >= 0; }

 private:
  int number_;
};

// Operations in flight share ownership, so that the number is not reused before they complete.
using SharedDescriptor = std::shared_ptr<const Descriptor>;

// Raises the process's descriptor limit to its maximum, and grows the kernel's table in advance. Once the
// process has threads, each doubling of that table blocks an event loop for an RCU grace period of about 30
// ms.
Result<> prepare_descriptor_table();

}  // namespace handoff::uring
