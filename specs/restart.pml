/*
 * A host daemon is killed at any statement, also during its recovery, and continues from the cache region. One
 * sector has two halves, which are copied separately. Models src/host/cache/region, OwnershipPublisher and
 * OwnershipGroup::reacquire_restored.
 *
 * Storage is one server, as log.pml justifies. Another host takes over only while no daemon serves, as lease.pml
 * justifies. A record in flight commits until the fence, or never.
 *
 * The properties: a read returns the last acknowledged write or an interrupted one, whole, and never an older one
 * than an earlier read. No daemon serves after another host. A restart fails only for a cause.
 */
#include "checks.pml"

#define NO_KEY 0
#define BLOCK_KEY 1
#define ZERO_KEY 2

mtype = { redo_record, redo_data_first, excluded_block, zero_before_invalidation, zero_before_data,
          clean_sectors_under_zero, clean_after_commit, descriptor_count, epoch_check, epoch_before_record,
          position_check, position_before_clean };
mtype = { redo_after_torn_copy, commit_after_crash, read_after_two_crashes, abort_after_doubt, end_after_doubt };

/* The region. A version stands for data or zeros. */
byte first_half, second_half, redo_data, zero_version, count, excluded_key, published_position, published_epoch = 1;
bit is_valid, is_uncommitted, has_redo, has_zero, is_released;

/* The daemon's private memory. */
chan in_flight = [2] of { byte, bit };
bit is_dirty, is_serving, is_killed;
byte epoch = 1, processed_position;

/* Storage. */
chan network = [2] of { byte };
byte stored_version, previous_version, position, promised_epoch = 1, record_epoch = 1, competitor_epoch;
bit has_commit_request;

/* The guest and the faults. */
byte allowed_versions = BIT(0), last_version, crash_count;
bit has_competitor_served, has_damage;

inline append_record(version, is_zero_record) {
  d_step { in_flight ! version, is_zero_record; network ! version }
}

inline copy_sector(version) {
  first_half = version;
  second_half = version
}

inline commit_block() {
  d_step { count--; excluded_key = BLOCK_KEY };
  is_uncommitted = false;
  excluded_key = NO_KEY
}

inline write_data() {
  if
  :: !is_uncommitted ->
     WHEN(GUARD(excluded_block), excluded_key = BLOCK_KEY);
     copy_sector(last_version);
     d_step { is_valid = true; is_uncommitted = true };
     d_step { count++; excluded_key = NO_KEY }
  :: else ->
     WHEN(GUARD(redo_data_first), redo_data = last_version);
     has_redo = GUARD(redo_record);
     redo_data = last_version;
     copy_sector(last_version);
     d_step { has_redo = false; redo_data = 0 }
  fi;
  is_dirty = true
}

inline publish_zero() {
  excluded_key = ZERO_KEY;
  d_step { has_zero = true; zero_version = last_version };
  d_step { count++; excluded_key = NO_KEY }
}

inline write_zeros() {
  WHEN(GUARD(zero_before_invalidation), publish_zero());
  WHEN(is_uncommitted, commit_block());
  d_step { is_valid = false; is_dirty = false };
  WHEN(!GUARD(zero_before_invalidation), publish_zero());
  append_record(zero_version, true)
}

inline process_commit() {
  d_step { in_flight ? version, is_zero; processed_position++ };
  WHEN(GUARD(position_before_clean), published_position = processed_position);
  if
  :: is_zero ->
     d_step { count--; excluded_key = ZERO_KEY };
     has_zero = false;
     excluded_key = NO_KEY
  :: else -> WHEN(is_uncommitted && !is_dirty && !(in_flight ?? [_, 0]), commit_block())
  fi;
  d_step { published_position = processed_position; version = 0; is_zero = false }
}

inline serve_requests() {
  do
  :: d_step { last_version < WRITE_COUNT -> last_version++; allowed_versions = allowed_versions | BIT(last_version) };
     if
     :: write_data()
     :: !has_zero && nfull(in_flight) -> write_zeros()
     fi;
     allowed_versions = BIT(last_version)
  :: d_step {
       version = (is_valid -> first_half : (has_zero -> zero_version : stored_version));
       assert(!has_competitor_served && (!is_valid || first_half == second_half));
       assert(HAS_BIT(allowed_versions, version));
       COVER(read_after_two_crashes, crash_count == 2 && is_uncommitted);
       allowed_versions = BIT(version);
       version = 0 }
  :: is_dirty && nfull(in_flight) ->
     append_record(first_half, false);
     is_dirty = false;
     WHEN(!GUARD(clean_after_commit), commit_block())
  :: processed_position < position -> process_commit()
  /* An eviction, and a fill. */
  :: is_valid && !is_uncommitted -> is_valid = false
  :: !is_valid && !has_zero -> copy_sector(stored_version); is_valid = true
  /* A handoff. The daemon then waits for the answer until it is killed. */
  :: !is_dirty && empty(in_flight) ->
     d_step { is_serving = false; is_released = true };
     d_step { has_commit_request = true; competitor_epoch = epoch + 1 };
     false
  od
}

inline stop_guest() {
  d_step { assert(has_competitor_served || has_damage); COVER(end_after_doubt, is_released) };
  goto stopped
}

inline recover_region() {
  WHEN(excluded_key == BLOCK_KEY, d_step { is_valid = false; is_uncommitted = false });
  WHEN(excluded_key == ZERO_KEY, has_zero = false);
  WHEN(has_redo && is_valid, COVER(redo_after_torn_copy, first_half != second_half); copy_sector(redo_data));
  WHEN(GUARD(descriptor_count) && count != is_uncommitted + has_zero, stop_guest());
  has_redo = false;
  d_step { excluded_key = NO_KEY; is_dirty = is_uncommitted }
}

inline reacquire_group() {
  d_step { epoch = MAX(promised_epoch, published_epoch) + 3; promised_epoch = epoch };
  WHEN(GUARD(epoch_check) && record_epoch > published_epoch, stop_guest());
  COVER(abort_after_doubt, is_released && has_commit_request);
  WHEN(GUARD(epoch_before_record), d_step { published_epoch = epoch; is_released = false });
  /* After a rejection, the next process repeats the attempt. */
  d_step { promised_epoch == epoch -> record_epoch = epoch };
  d_step { published_epoch = epoch; is_released = false };
  /* The recovery of the data log. */
  d_step {
    promised_epoch == epoch ->
    do
    :: nempty(network) -> network ? _
    :: empty(network) -> break
    od;
    processed_position = position;
    is_serving = true };
  WHEN(GUARD(position_check) && position < published_position, stop_guest());
  WHEN(has_zero && !is_uncommitted && GUARD(clean_sectors_under_zero), is_valid = false);
  WHEN(has_zero && is_dirty && !GUARD(zero_before_data), append_record(first_half, false); is_dirty = false);
  WHEN(has_zero, append_record(zero_version, true))
}

active proctype run_daemon() {
  byte version;
  bit is_zero;
  is_serving = true;
  do
  :: { WHEN(crash_count > 0, recover_region(); reacquire_group()); serve_requests() } unless { is_killed };
     d_step {
       do
       :: nempty(in_flight) -> in_flight ? _, _
       :: empty(in_flight) -> break
       od;
       version = 0; is_zero = false; is_dirty = false; epoch = 0; processed_position = 0; is_killed = false }
  od;
stopped:
  false
}

active proctype run_environment() {
  do
  :: d_step { !is_killed && crash_count < CRASH_COUNT -> crash_count++; is_killed = true; is_serving = false }
  :: d_step { nempty(network) ->
       COVER(commit_after_crash, !is_serving);
       previous_version = stored_version;
       network ? stored_version;
       position++ }
  /* A takeover's fence. Its record, or that of the handoff's destination. */
  :: d_step { !is_serving && crash_count > 0 && competitor_epoch == 0 ->
       competitor_epoch = promised_epoch + 3;
       promised_epoch = competitor_epoch }
  :: d_step { !has_competitor_served && competitor_epoch >= promised_epoch ->
       promised_epoch = competitor_epoch;
       record_epoch = competitor_epoch;
       has_competitor_served = true }
  /* A forced recovery loses the last record, or the block's descriptor is corrupted. */
  :: d_step { is_killed && !has_damage && position > 0 && empty(network) ->
       has_damage = true;
       stored_version = previous_version;
       position-- }
  :: d_step { is_killed && !has_damage -> has_damage = true; is_valid = false; is_uncommitted = false }
  od
}
