#pragma once

#include <openssl/ssl.h>

#include <map>
#include <mutex>
#include <string>

#include "base/security/openssl_support.h"

namespace handoff::security {

using TicketPointer = OpenSslPointer<SSL_SESSION, SSL_SESSION_free>;

// A client's latest session ticket of each server, by address. Thread-safe.
class TicketCache {
 public:
  // Returns a copy, or null if there is none.
  TicketPointer find_ticket(const std::string& address) const {
    const std::lock_guard lock(mutex_);
    const auto entry = tickets_.find(address);
    return TicketPointer(entry == tickets_.end() ? nullptr : SSL_SESSION_dup(entry->second.get()));
  }

  void store_ticket(const std::string& address, TicketPointer ticket) {
    const std::lock_guard lock(mutex_);
    if (tickets_.size() == kMaxTicketCount) {
      tickets_.erase(tickets_.begin());
    }
    tickets_[address] = std::move(ticket);
  }

  void erase_ticket(const std::string& address) {
    const std::lock_guard lock(mutex_);
    tickets_.erase(address);
  }

  // Also the size of a server's cache.
  static constexpr size_t kMaxTicketCount = 4096;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, TicketPointer> tickets_;
};

}  // namespace handoff::security
