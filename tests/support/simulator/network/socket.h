#pragma once

#include <list>

#include "base/io/network.h"
#include "base/io/sync.h"
#include "tests/support/simulator/network/topology.h"

namespace handoff::sim {

// The kernel's state for one end of a connection. The two ends share one lifetime.
class Socket : public detail::ListHook {
 public:
  using Pair = std::pair<std::shared_ptr<Socket>, std::shared_ptr<Socket>>;

  // Returns the client's end and the server's end, each registered in its node's SocketTable.
  static Pair create_pair(Topology& topology, Node& client, Node& server);
  // Returns a Stream that closes `socket` on destruction.
  static std::unique_ptr<Stream> create_stream(std::shared_ptr<Socket> socket, bool is_authenticated);

  Socket(Topology& topology, Topology::Link& inbound_link)
      : topology_(topology), inbound_link_(inbound_link) {}

  bool is_peer_closed() const { return has_input_ended_; }
  std::optional<uint64_t> get_close_index() const { return close_index_; }
  Node& get_peer_node() const { return *inbound_link_.source->node; }

  Task<Result<size_t>> read_some(Buffer destination);
  Task<Result<>> write_all(BufferList buffers);
  // Sends `data` regardless of the window.
  void send_data(const Buffer& data);

  void close();
  // Ends the connection as a crash does: a random suffix of the segments in flight is lost.
  void abort(bool should_notify_peer);
  // Closes both ends immediately.
  void reset();

  // Appends to `recording` all data that is sent to this end from now on.
  void record_input(std::shared_ptr<BufferList> recording) { recording_ = std::move(recording); }
  // Drops all data that arrives at this end from now on.
  void discard_input() { is_discarding_input_ = true; }

 private:
  enum class SegmentType { kData, kEndOfStream, kReset };

  struct Segment {
    SegmentType type;
    Duration arrival_time;
    Buffer data;
  };

  void send_segment(SegmentType type, Buffer data = {});
  void deliver_segments();
  void defer_delivery();
  void receive_first_segment();
  void close_silently();
  void release_window(size_t size);
  Failure make_closed_error() const;

  Topology& topology_;
  Topology::Link& inbound_link_;
  std::weak_ptr<Socket> self_;
  Socket* peer_ = nullptr;
  // The inbound direction.
  std::list<Segment> in_flight_segments_;
  std::list<Segment> received_segments_;
  size_t unread_size_ = 0;
  std::shared_ptr<BufferList> recording_;
  bool is_delivery_deferred_ = false;
  bool is_discarding_input_ = false;
  bool has_input_ended_ = false;
  bool has_received_reset_ = false;
  bool is_closed_ = false;
  std::optional<uint64_t> close_index_;
  Condition readable_;
  Condition writable_;
};

}  // namespace handoff::sim
