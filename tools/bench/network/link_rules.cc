#include "tools/bench/network/link_rules.h"

#include <algorithm>

namespace handoff::bench {

uint64_t LinkRules::add_rule(LinkRule rule) {
  entries_[++last_rule_id_].rule = std::move(rule);
  return last_rule_id_;
}

void LinkRules::remove_rule(uint64_t rule_id) {
  entries_.erase(rule_id);
  rule_removed_.notify_all();
}

bool LinkRules::has_effect(const Link& link, LinkRule::Effect effect) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.rule.effect == effect && entry.second.rule.matches(link);
  });
}

bool LinkRules::is_open(const Link& link) const {
  return !has_effect(link, LinkRule::Effect::kBlock) && !has_effect(link, LinkRule::Effect::kHold);
}

TimePoint LinkRules::reserve_arrival_time(const Link& link, size_t size) {
  TimePoint time = get_time();
  for (auto& [rule_id, entry] : entries_) {
    if (!entry.rule.matches(link)) {
      continue;
    }
    if (entry.rule.bytes_per_second > 0) {
      const Duration transmission_time(Duration(1s).count() * size / entry.rule.bytes_per_second);
      time = entry.busy_until = std::max(time, entry.busy_until) + transmission_time;
    }
    time += entry.rule.latency;
  }
  return time;
}

}  // namespace handoff::bench
