/*
 * A catch-up that writes in place: storage/catch_up/catch_up_pass.cc and storage/engine/log_import.cc.
 *
 * Each record of the committed history writes one sector. A source is any position of it that does not decrease
 * during a pass. Pages finish in any order. The replica may apply a record, lose its pass or crash at any step.
 *
 * Once, a rollback or a forced recovery may replace the records after a position that the replica has not passed.
 * A catch-up or the appends of the new branch may then advance it.
 */

#include "checks.pml"

#define SECTOR_COUNT 2

mtype = {
  branch_check, cursor_position, cursor_sequence, first_unfinished_page, flush_before_cursor, flush_before_install,
  origin_check, start_position, source_position, has_future_version, installs_after_resuming
};

/* Indexed by sequence. */
byte written_sector[RECORD_COUNT + 1];

byte applied, version[SECTOR_COUNT];
/* The last checkpoint. Replay adds the records up to `applied`, and no page. */
byte stored_version[SECTOR_COUNT];
byte cursor_applied, cursor_offset, cursor_as_of, cursor_source;
/* After a fork, versions above kept_sequence are of the lost branch while needs_pass is set. */
byte kept_sequence = RECORD_COUNT;
bool has_forked, needs_pass;

bool is_copying, has_unflushed_page, has_resumed;
byte origin, target, source, offset, initial_offset, initial_as_of;
/* The pages before `offset` have been started. These are not written yet. */
bool is_unfinished[SECTOR_COUNT];

hidden byte sector_index, sequence, found;

/* Sets `found` to the sector's version as of `position`. */
inline find_version(sector, position) {
  found = 0;
  for (sequence : 1 .. RECORD_COUNT) { WHEN(sequence <= position && written_sector[sequence] == sector, found = sequence) }
}

inline write_checkpoint() {
  for (sector_index : 0 .. SECTOR_COUNT - 1) { stored_version[sector_index] = version[sector_index] }
  has_unflushed_page = false
}

inline end_pass() {
  is_copying = false; has_resumed = false;
  origin = 0; target = 0; source = 0; offset = 0; initial_offset = 0; initial_as_of = 0;
  is_unfinished[0] = false; is_unfinished[1] = false
}

inline discard_data() {
  applied = 0; cursor_applied = 0; cursor_offset = 0; cursor_as_of = 0; cursor_source = 0;
  for (sector_index : 0 .. SECTOR_COUNT - 1) { version[sector_index] = 0 }
  write_checkpoint()
}

inline check_lost_branch_is_gone() {
  for (sector_index : 0 .. SECTOR_COUNT - 1) {
    assert(version[sector_index] <= kept_sequence && stored_version[sector_index] <= kept_sequence)
  }
  needs_pass = false; kept_sequence = RECORD_COUNT
}

inline finish_page(sector) {
  find_version(sector, source);
  WHEN(found > (sector < initial_offset -> (GUARD(cursor_sequence) -> initial_as_of : RECORD_COUNT) : origin),
       version[sector] = found; has_unflushed_page = true; cursor_source = MAX(cursor_source, source));
  is_unfinished[sector] = false
}

#define FINISHED_OFFSET (is_unfinished[0] -> 0 : (is_unfinished[1] -> 1 : offset))
#define CURSOR_OFFSET (GUARD(first_unfinished_page) -> FINISHED_OFFSET : offset)
#define IS_CURRENT (applied == origin || !GUARD(origin_check))

active proctype replica() {
  byte record;
  for (record : 1 .. RECORD_COUNT) {
    if :: written_sector[record] = 0 :: written_sector[record] = 1 fi
  }
  do
  /* Applying a record does not look at the version that it overwrites. */
  :: d_step { applied < RECORD_COUNT &&
              (applied < kept_sequence || cursor_source <= applied || !GUARD(branch_check)) ->
       if
       :: applied == kept_sequence -> check_lost_branch_is_gone()
       :: else -> skip
       fi;
       applied++; version[written_sector[applied]] = applied; stored_version[written_sector[applied]] = applied }
  :: atomic { !has_forked && !is_copying && cursor_source > 0 ->
       select(kept_sequence : 1 .. RECORD_COUNT);
       if
       :: applied <= kept_sequence && kept_sequence < RECORD_COUNT ->
          has_forked = true; needs_pass = true;
          for (record : 1 .. RECORD_COUNT) {
            if :: record > kept_sequence -> written_sector[record] = 1 - written_sector[record] :: skip fi
          }
       :: else -> kept_sequence = RECORD_COUNT
       fi }
  :: d_step { needs_pass ->
       WHEN(cursor_source > kept_sequence && GUARD(source_position), discard_data());
       check_lost_branch_is_gone() }
  :: atomic { !is_copying && applied < RECORD_COUNT && !needs_pass ->
       select(target : 1 .. RECORD_COUNT);
       if
       :: target > applied ->
          is_copying = true; origin = applied; source = target;
          WHEN(cursor_applied == applied || !GUARD(cursor_position),
               initial_offset = cursor_offset; initial_as_of = cursor_as_of; has_resumed = cursor_offset > 0)
       :: else -> target = 0
       fi }
  :: d_step { is_copying && source < RECORD_COUNT -> source++ }
  :: d_step { is_copying && offset < SECTOR_COUNT -> is_unfinished[offset] = true; offset++ }
  :: d_step { is_unfinished[0] && IS_CURRENT -> finish_page(0) }
  :: d_step { is_unfinished[1] && IS_CURRENT -> finish_page(1) }
  :: d_step { write_checkpoint() }
  :: d_step { is_copying && IS_CURRENT && CURSOR_OFFSET >= initial_offset &&
              (!has_unflushed_page || !GUARD(flush_before_cursor)) ->
       cursor_applied = origin; cursor_offset = CURSOR_OFFSET; cursor_as_of = target;
       cursor_source = MAX(cursor_source, target) }
  :: d_step { is_copying && FINISHED_OFFSET == SECTOR_COUNT && IS_CURRENT && applied <= target &&
              (!has_unflushed_page || !GUARD(flush_before_install)) ->
       COVER(installs_after_resuming, has_resumed);
       applied = (GUARD(start_position) -> target : source);
       end_pass() }
  :: d_step { is_copying -> end_pass() }
  :: d_step {
       for (sector_index : 0 .. SECTOR_COUNT - 1) { version[sector_index] = stored_version[sector_index] }
       has_unflushed_page = false;
       end_pass() }
  :: d_step {
       for (sector_index : 0 .. SECTOR_COUNT - 1) {
         find_version(sector_index, applied);
         assert(version[sector_index] >= found);
         COVER(has_future_version, version[sector_index] > applied)
       }
       skip }
  od
}
