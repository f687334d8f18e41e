#pragma once

#include <google/protobuf/message.h>

#include "base/common/result.h"
#include "base/io/task.h"
#include "controller/history/caller.h"

namespace handoff::controller {

// The server's side of one API call. Both operations have a timeout, and fail if the client has gone.
class ApiStream {
 public:
  virtual ~ApiStream() = default;

  // Returns 0 if the client has sent none.
  virtual Result<uint64_t> get_command_id() const { return 0; }
  virtual Caller get_caller() const { return {}; }
  // The end of the client's messages is an error.
  virtual Task<Result<>> read_message(google::protobuf::Message& message) = 0;
  virtual Task<Result<>> write_message(const google::protobuf::Message& message) = 0;
};

}  // namespace handoff::controller
