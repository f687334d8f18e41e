#pragma once

#include <google/protobuf/message.h>

#include "common/result.h"
#include "io/task.h"

namespace handoff::controller {

// The server's side of one API call. Both operations have a timeout, and fail if the client has gone.
class ApiStream {
 public:
  virtual ~ApiStream() = default;

  // The end of the client's messages is an error.
  virtual Task<Result<>> read_message(google::protobuf::Message& message) = 0;
  virtual Task<Result<>> write_message(const google::protobuf::Message& message) = 0;
};

}  // namespace handoff::controller
