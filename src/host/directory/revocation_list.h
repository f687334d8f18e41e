#pragma once

#include <deque>
#include <mutex>

#include "host/directory/clean_stop.pb.h"
#include "host/directory/record_store.h"

namespace handoff::host {

// The destination tokens of the last commits that this host has promised never to resume. Storage may have
// their RESUMED records, so a source that repeats its revocation depends on this list. Thread-safe.
class RevocationList {
 public:
  // `store` may be null.
  explicit RevocationList(RecordStore* store) : store_(store) {}

  void load_tokens(const CleanStop& clean_stop);
  void copy_tokens(CleanStop& clean_stop) const;
  // The next daemon then resumes no group with that incoming_token, even if its record still exists.
  void add_token(uint64_t destination_token);
  bool has_token(uint64_t destination_token) const;

 private:
  void save_tokens() const;

  RecordStore* const store_;
  mutable std::mutex mutex_;
  // The oldest is first.
  std::deque<uint64_t> tokens_;
};

}  // namespace handoff::host
