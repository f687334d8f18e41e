#include "storage/engine/open_log.h"

#include "storage/engine/format/record_format.h"

namespace handoff::engine {
namespace {

bool is_tail_removal(const format::Operation& operation) {
  return operation.has_truncate_after() || operation.has_drop() || operation.has_advance();
}

}  // namespace

void OpenLog::set_attributes(std::string attributes) {
  format::Operation operation = make_operation(key_);
  operation.set_attributes(attributes);
  submit_operation(std::move(operation));
  state_.attributes = std::move(attributes);
}

void OpenLog::append_record(Record record, wire::TrafficClass traffic_class) {
  submit_record(key_, std::move(record), traffic_class);
}

void OpenLog::truncate_tail(Sequence last_sequence) {
  HANDOFF_CHECK(last_sequence >= state_.applied.sequence, "log_id={} last_sequence={} applied={}",
                key_.log_id, last_sequence, state_.applied.sequence);
  if (last_sequence < state_.get_last_position().sequence) {
    format::Operation operation = make_operation(key_);
    operation.set_truncate_after(last_sequence);
    submit_operation(std::move(operation));
    state_.tail.resize(last_sequence - state_.applied.sequence);
  }
}

void OpenLog::advance_commit(Sequence sequence) {
  while (!state_.tail.empty() && state_.applied.sequence < sequence) {
    state_.apply_first_record();
  }
  propagate_commit();
}

void OpenLog::drop_data() {
  format::Operation operation = make_operation(key_);
  operation.set_drop(true);
  submit_operation(std::move(operation));
  state_ = {.attributes = std::move(state_.attributes)};
  ++drop_count_;
}

void OpenLog::install_import(uint64_t import_id, LogExport source) {
  state_.tail.clear();
  for (Record& record : source.tail) {
    submit_record({import_id, key_.log_id}, std::move(record), wire::TRAFFIC_CLASS_REPAIR);
  }
  format::Operation operation = make_operation(key_);
  format::Install& install = *operation.mutable_advance();
  install.set_import_id(import_id);
  *install.mutable_applied() = wire::encode_position(source.state.applied);
  install.set_metadata(source.state.metadata);
  *install.mutable_epoch_ends() = wire::encode_positions(source.state.epoch_ends);
  submit_operation(std::move(operation));
  state_.applied = source.state.applied;
  state_.metadata = std::move(source.state.metadata);
  state_.epoch_ends = std::move(source.state.epoch_ends);
}

Task<Result<const StoredLog*>> OpenLog::wait_for_stored_log(Sequence sequence) {
  CO_RETURN_IF_ERROR(engine_.status);
  while (true) {
    const StoredLog* log = engine_.catalog.find_log(key_);
    sequence = std::min(sequence, state_.get_last_position().sequence);
    if (log != nullptr && pending_removal_count_ == 0 &&
        log->state.get_last_position().sequence >= sequence) {
      co_return log;
    }
    CO_RETURN_IF_ERROR(co_await engine_.writer.wait_until_durable(key_.log_id, wire::TRAFFIC_CLASS_GUEST));
  }
}

void OpenLog::submit_record(LogKey target, Record record, wire::TrafficClass traffic_class) {
  format::Operation operation = make_operation(target);
  *operation.mutable_append() = encode_record(record.header);
  submit_operation(std::move(operation), std::move(record.payload), traffic_class);
  state_.tail.push_back(std::make_shared<const RecordHeader>(std::move(record.header)));
}

void OpenLog::submit_operation(format::Operation operation, Buffer payload,
                               wire::TrafficClass traffic_class) {
  operation.set_commit_sequence(get_target(operation).is_import() ? Sequence() : state_.applied.sequence);
  pending_removal_count_ += is_tail_removal(operation) ? 1 : 0;
  engine_.writer.submit_operation(
      key_.log_id, std::move(operation), {std::move(payload)}, traffic_class,
      [this](const format::Operation& written, Address payload_address) {
        engine_.fault_on_error(engine_.catalog.apply_operation(written, payload_address));
        pending_removal_count_ -= is_tail_removal(written) ? 1 : 0;
        propagate_commit();
      });
}

void OpenLog::propagate_commit() {
  if (pending_removal_count_ == 0) {
    engine_.catalog.advance_commit(key_, state_.applied.sequence);
  }
}

}  // namespace handoff::engine
