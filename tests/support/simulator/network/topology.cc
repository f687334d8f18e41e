#include "tests/support/simulator/network/topology.h"

#include "base/common/log.h"
#include "tests/support/simulator/network/socket_table.h"
#include "tests/support/simulator/node.h"

namespace handoff::sim {
namespace {

constexpr LinkOptions kLoopbackOptions{.delay = 5us, .jitter = 5us};

}  // namespace

void Topology::set_link_options(Node& source, Node& destination, std::optional<LinkOptions> options) {
  get_link(source, destination).options = options;
  notify_change();
}

void Topology::block_link(Node& source, Node& destination) {
  blocked_links_.insert(&get_link(source, destination));
}

void Topology::unblock_link(Node& source, Node& destination) {
  blocked_links_.erase(&get_link(source, destination));
  notify_change();
}

void Topology::partition_nodes(const std::vector<Node*>& first_side, const std::vector<Node*>& second_side) {
  for (Node* first : first_side) {
    for (Node* second : second_side) {
      block_link(*first, *second);
      block_link(*second, *first);
    }
  }
}

void Topology::isolate_node(Node& node) { interfaces_.at(node.get_name()).is_isolated = true; }

void Topology::reconnect_node(Node& node) {
  interfaces_.at(node.get_name()).is_isolated = false;
  notify_change();
}

void Topology::heal_partitions() {
  blocked_links_.clear();
  for (auto& [name, interface] : interfaces_) {
    interface.is_isolated = false;
  }
  notify_change();
}

void Topology::reset_connections(Node& first, Node& second) { first.get_sockets().reset_connections(second); }

void Topology::record_connections(Node& client, Node& server) {
  server.get_sockets().record_connections(client);
}

size_t Topology::replay_connections(Node& client, Node& server) {
  return server.get_sockets().replay_connections(*this, client, server);
}

void Topology::add_node(Node& node) {
  const bool is_new = interfaces_.emplace(node.get_name(), Interface{.node = &node}).second;
  HANDOFF_CHECK(is_new, "duplicate node: name={}", node.get_name());
}

Node* Topology::find_node(const std::string& name) const {
  const auto entry = interfaces_.find(name);
  return entry == interfaces_.end() ? nullptr : entry->second.node;
}

Topology::Link& Topology::get_link(Node& source, Node& destination) {
  Link& link = links_[{&source, &destination}];
  if (link.source == nullptr) {
    link.source = &interfaces_.at(source.get_name());
    link.destination = &interfaces_.at(destination.get_name());
  }
  return link;
}

const LinkOptions& Topology::get_link_options(const Link& link) const {
  if (link.source == link.destination) {
    return kLoopbackOptions;
  }
  return link.options ? *link.options : default_options_;
}

bool Topology::is_blocked(const Link& link) const {
  return link.source != link.destination &&
         (link.source->is_isolated || link.destination->is_isolated || !link.destination->node->has_power() ||
          blocked_links_.contains(&link));
}

Duration Topology::reserve_transmission(Link& link, size_t size, size_t unread_size) {
  const LinkOptions& options = get_link_options(link);
  const Duration now = scheduler_.get_elapsed_time();
  Duration time = link.queue.reserve_transfer(now, size, options.bytes_per_second);
  if (link.source != link.destination) {
    // The three queues forward concurrently, so the slowest one determines the arrival time.
    const uint64_t send_rate = link.source->node->get_options().network_bytes_per_second;
    const uint64_t receive_rate = link.destination->node->get_options().network_bytes_per_second;
    time = std::max({time, link.source->send_queue.reserve_transfer(now, size, send_rate),
                     link.destination->receive_queue.reserve_transfer(now, size, receive_rate)});
  }
  if (const auto limit = options.max_shared_queue_delay; limit && time > now + *limit) {
    const auto window_usage =
        static_cast<double>(std::min(unread_size, options.window_size)) / options.window_size;
    time = now + *limit + std::chrono::duration_cast<Duration>((time - now - *limit) * window_usage);
  }
  if (scheduler_.generate_bool(options.loss_probability)) {
    time += options.retransmission_delay;
  }
  return time + options.delay + scheduler_.generate_duration(options.jitter);
}

void Topology::defer_until_change(std::function<void()> callback) {
  deferred_callbacks_.push_back(std::move(callback));
}

void Topology::notify_change() {
  for (auto& callback : std::exchange(deferred_callbacks_, {})) {
    const Duration delay = default_options_.delay + scheduler_.generate_duration(default_options_.jitter);
    scheduler_.schedule_event(scheduler_.get_elapsed_time() + delay, std::move(callback));
  }
}

}  // namespace handoff::sim
