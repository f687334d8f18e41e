#pragma once

#include <map>
#include <set>
#include <string>

#include "base/io/sync.h"

namespace handoff::bench {

// One direction between two nodes.
struct Link {
  std::string sender;
  std::string receiver;

  Link reverse() const { return {receiver, sender}; }
};

struct LinkRule {
  enum class Effect {
    // Nothing passes, not even a close. A connection that either side closed meanwhile loses its data.
    kBlock,
    // Like kBlock, but the data is delivered afterwards, even if the sender has closed the connection.
    kHold,
    kSlow,
  };

  Effect effect = Effect::kBlock;
  std::set<std::string> senders;
  std::set<std::string> receivers;
  // kSlow only. The bandwidth, unless it is 0, is shared by all traffic that the rule matches.
  Duration latency{};
  uint64_t bytes_per_second = 0;

  bool matches(const Link& link) const {
    return senders.contains(link.sender) && receivers.contains(link.receiver);
  }
};

// The active rules. Not thread-safe.
class LinkRules {
 public:
  // Returns the rule's ID.
  uint64_t add_rule(LinkRule rule);
  void remove_rule(uint64_t rule_id);

  bool has_effect(const Link& link, LinkRule::Effect effect) const;
  bool is_open(const Link& link) const;
  // Returns when `size` bytes that are sent now arrive, and accounts for their bandwidth.
  TimePoint reserve_arrival_time(const Link& link, size_t size);
  [[nodiscard]] Waiter wait_for_removal() { return rule_removed_.wait(); }

 private:
  struct Entry {
    LinkRule rule;
    TimePoint busy_until;
  };

  std::map<uint64_t, Entry> entries_;
  uint64_t last_rule_id_ = 0;
  Condition rule_removed_;
};

}  // namespace handoff::bench
