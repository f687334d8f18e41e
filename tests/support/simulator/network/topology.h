#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "base/common/sizes.h"
#include "tests/support/simulator/scheduler.h"

namespace handoff::sim {

class Node;

// The properties of one direction between two nodes. A segment is at most 64 KiB of one write.
struct LinkOptions {
  Duration delay = 50us;
  // Each segment is delayed by up to this much more. A stream is never reordered.
  Duration jitter = 20us;
  // 0 is unlimited.
  uint64_t bytes_per_second = 0;
  // A lost segment, and the stream behind it, arrives retransmission_delay later.
  double loss_probability = 0;
  Duration retransmission_delay = 200ms;
  // The probability that a segment resets its connection instead of arriving.
  double reset_probability = 0;
  // A larger segment, and the stream behind it, is held as on a path that drops large packets.
  size_t max_delivered_size = SIZE_MAX;
  // write_all blocks while this many bytes of the stream are unread.
  size_t window_size = kMiB;
  // Without a value, a link is one FIFO queue of unlimited size. Otherwise connections share it as under TCP:
  // the backlog beyond this delay is in the senders' buffers, so a connection waits for it only in proportion
  // to the part of its window that it uses.
  std::optional<Duration> max_shared_queue_delay;
};

// The links between nodes, and their faults. As with TCP, a blocked link loses nothing: it holds stream
// data and connection attempts, and delivers them once it is unblocked. Traffic inside a node has no faults.
class Topology {
 public:
  struct Link;

  explicit Topology(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Both also apply to existing connections. nullopt restores the default.
  void set_default_link_options(LinkOptions options) { default_options_ = options; }
  void set_link_options(Node& source, Node& destination, std::optional<LinkOptions> options);

  // One direction only.
  void block_link(Node& source, Node& destination);
  void unblock_link(Node& source, Node& destination);
  // Blocks both directions between each node of first_side and each node of second_side.
  void partition_nodes(const std::vector<Node*>& first_side, const std::vector<Node*>& second_side);
  // Blocks both directions between `node` and every other node.
  void isolate_node(Node& node);
  void reconnect_node(Node& node);
  // Undoes every block_link, partition_nodes and isolate_node.
  void heal_partitions();

  // Resets the connections between two nodes; both ends notice at once.
  void reset_connections(Node& first, Node& second);
  // Records what `client` sends on the connections that it opens to `server` from now on.
  void record_connections(Node& client, Node& server);
  // Sends each recording again on a new connection whose replies are discarded. Returns their count.
  size_t replay_connections(Node& client, Node& server);

  // The remaining members are for the simulator itself.
  struct Interface {
    Node* node = nullptr;
    bool is_isolated = false;
    TransferQueue send_queue;
    TransferQueue receive_queue;
  };

  struct Link {
    Interface* source = nullptr;
    Interface* destination = nullptr;
    std::optional<LinkOptions> options;
    TransferQueue queue;
  };

  Scheduler& get_scheduler() { return scheduler_; }
  void add_node(Node& node);
  // Returns nullptr if no node has this name.
  Node* find_node(const std::string& name) const;
  Link& get_link(Node& source, Node& destination);
  const LinkOptions& get_link_options(const Link& link) const;
  bool is_blocked(const Link& link) const;
  // Reserves bandwidth for a segment that is sent now, and returns its arrival time.
  // unread_size is what its connection has in flight, including the segment.
  Duration reserve_transmission(Link& link, size_t size, size_t unread_size);
  // Schedules `callback` once, the next time that any link may have been unblocked.
  void defer_until_change(std::function<void()> callback);
  void notify_change();

 private:
  Scheduler& scheduler_;
  LinkOptions default_options_;
  // The order of these three containers never affects the simulation.
  std::unordered_map<std::string, Interface> interfaces_;
  std::map<std::pair<Node*, Node*>, Link> links_;
  std::set<const Link*> blocked_links_;
  std::vector<std::function<void()>> deferred_callbacks_;
};

}  // namespace handoff::sim
