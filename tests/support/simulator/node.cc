#include "tests/support/simulator/node.h"

#include <stdexcept>

#include "base/common/log.h"
#include "tests/support/simulator/network/socket_table.h"
#include "tests/support/simulator/shard.h"

namespace handoff::sim {

Node::Node(Scheduler& scheduler, Topology& topology, std::string name, NodeOptions options)
    : scheduler_(scheduler),
      topology_(topology),
      name_(std::move(name)),
      options_(std::move(options)),
      clock_(scheduler),
      disk_(scheduler, options_.disk),
      sockets_(std::make_unique<SocketTable>()) {
  topology.add_node(*this);
  for (size_t index = 0; index < options_.shard_count; ++index) {
    shards_.push_back(std::make_unique<Shard>(scheduler, topology, *this, index));
  }
  if (options_.decorate_runtimes) {
    decorated_runtimes_ = options_.decorate_runtimes(get_runtimes());
  }
}

Node::~Node() = default;

Runtime& Node::get_runtime(size_t shard_index) { return *shards_.at(shard_index); }

std::vector<Runtime*> Node::get_runtimes() {
  std::vector<Runtime*> runtimes;
  runtimes.reserve(shards_.size());
  for (size_t index = 0; index < shards_.size(); ++index) {
    runtimes.push_back(decorated_runtimes_.empty() ? shards_[index].get() : decorated_runtimes_[index].get());
  }
  return runtimes;
}

Executor& Node::get_executor(size_t shard_index) { return shards_.at(shard_index)->get_executor(); }

void Node::start_process(TaskFactory factory, size_t shard_index) {
  process_factories_.emplace_back(factory, shard_index);
  if (is_running()) {
    spawn(std::move(factory), shard_index);
  }
}

void Node::spawn(TaskFactory factory, size_t shard_index) {
  Shard& shard = *shards_.at(shard_index);
  const Executor::Activation activation(shard.get_executor());
  shard.get_process_scope().spawn([&shard, factory = std::move(factory)] { return factory(shard); });
}

void Node::run_task(Task<> task, RunOptions options) {
  TaskScope& scope = shards_.at(options.shard_index)->get_foreground_scope();
  bool is_complete = false;
  scope.spawn([&is_complete, owned = std::move(task)]() mutable -> Task<> {
    co_await owned;
    is_complete = true;
  });
  const Duration deadline = scheduler_.get_elapsed_time() + options.timeout;
  while (!scope.empty()) {
    if (!scheduler_.run_next_event(deadline)) {
      scope.cancel_all();
      throw std::runtime_error(fmt::format("task timed out in virtual time: node={} timeout={} s", name_,
                                           to_seconds(options.timeout)));
    }
  }
  if (!is_complete) {
    throw std::runtime_error(fmt::format("task was cancelled because its process ended: node={}", name_));
  }
}

void Node::end_process(State new_state) {
  state_ = new_state;
  disk_.invalidate_open_files();
  sockets_->abort_all(/*should_notify_peers=*/has_power());
  for (const auto step :
       {&Shard::cancel_foreground_task, &Shard::cancel_process_tasks, &Shard::discard_posted_functions}) {
    for (size_t index = shards_.size(); index-- > 0;) {
      call([&] { std::invoke(step, *shards_[index]); }, index);
    }
  }
  thaw();
}

void Node::shut_down() {
  kill();
  call([this] { process_factories_.clear(); });
}

void Node::kill() { end_process(has_power() ? State::kKilled : State::kPoweredOff); }

void Node::cut_power(PowerLossMode mode) {
  end_process(State::kPoweredOff);
  disk_.apply_power_loss(mode);
  ++boot_index_;
}

void Node::restart() {
  if (is_running()) {
    kill();
  }
  state_ = State::kRunning;
  topology_.notify_change();
  for (const auto& [factory, shard_index] : process_factories_) {
    spawn(factory, shard_index);
  }
}

void Node::freeze() {
  for (const auto& shard : shards_) {
    shard->set_frozen(true);
  }
}

void Node::thaw() {
  for (const auto& shard : shards_) {
    shard->set_frozen(false);
  }
}

}  // namespace handoff::sim
