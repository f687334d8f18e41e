#include "tests/unit/engine/engine_fixture.h"

namespace handoff::engine {

Task<Result<std::unique_ptr<Engine>>> open_test_engine(Runtime& runtime, EngineOptions options,
                                                       KeyValueStoreOpener open_store) {
  CO_ASSIGN_OR_RETURN(auto index, co_await open_store(runtime, options.directory + "-index"));
  co_return co_await open_engine(runtime, runtime.get_file_system(), std::move(index), options);
}

Record make_next_record(const Engine& engine, LogId log_id, Extent extent, uint64_t seed) {
  return {{{Epoch(1), engine.find_log(log_id)->get_last_position().sequence + 1}, {extent}},
          extent.kind == ExtentKind::kData ? sim::generate_test_data(extent.range.length, seed) : Buffer()};
}

Task<Result<>> commit_extent(Engine& engine, LogId log_id, Extent extent, uint64_t seed) {
  CO_RETURN_IF_ERROR(co_await engine.wait_for_capacity(wire::TRAFFIC_CLASS_WRITEBACK));
  const Record record = make_next_record(engine, log_id, extent, seed);
  CO_RETURN_IF_ERROR(engine.append_record(log_id, record, wire::TRAFFIC_CLASS_WRITEBACK));
  CO_RETURN_IF_ERROR(co_await engine.wait_until_durable(log_id, wire::TRAFFIC_CLASS_WRITEBACK));
  engine.advance_commit(log_id, record.header.position.sequence);
  co_return {};
}

void EngineFixture::SetUp() {
  ASSERT_OK(restart_engine());
  for (const LogId log_id : {kLogId, kOtherLogId}) {
    engine->set_attributes(log_id, "initial");
    ASSERT_OK(wait_until_durable(log_id));
  }
}

Result<> EngineFixture::restart_engine(sim::PowerLossMode mode) {
  engine.reset();
  node.cut_power(mode);
  node.restart();
  ASSIGN_OR_RETURN(engine, node.run(open_test_engine(node.get_runtime(), options)));
  return {};
}

Result<> EngineFixture::write_data(ByteRange range, uint64_t seed, LogId log_id) {
  return node.run(commit_extent(*engine, log_id, {range}, seed));
}

Result<> EngineFixture::wait_until_durable(LogId log_id) {
  return node.run(engine->wait_until_durable(log_id, wire::TRAFFIC_CLASS_SWITCHOVER));
}

testing::AssertionResult EngineFixture::has_data(ByteRange range, uint64_t seed, LogId log_id) {
  const Result<ExtentData> data = node.run(engine->read(log_id, range));
  if (data && concatenate_buffers(data->payload).as_string_view() !=
                  sim::generate_test_data(range.length, seed).as_string_view()) {
    return testing::AssertionFailure() << "wrong data at offset " << range.offset;
  }
  return sim::check_success(data);
}

void EngineFixture::corrupt_data(uint64_t seed) {
  ASSERT_GT(disk.corrupt_pattern(sim::generate_test_data(kSectorSize, seed).as_string_view()), 0);
}

}  // namespace handoff::engine
