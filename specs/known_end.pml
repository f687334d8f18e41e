/*
 * When a log continues on two unconfirmed members: at its known end, or by the forced recovery that follows
 * `storage declare-lost`. Models src/controller/storage/known_ends.cc, automatic_recovery.cc and
 * src/replication/repair/reinstatement.cc.
 *
 * Server 0 loses acknowledged records once: by a rollback that no witness detects, or by dropping its last
 * batch. Any server reboots or is silent at any time, and the leader may change between any two steps. A commit
 * and an acquisition are one step each, as log.pml and rollback.pml justify, so a position is a record count.
 */
#include "checks.pml"

#define MAX_POSITION 3
#define ALL_SERVERS 7

mtype = { clearing_before_open, no_pending_open, trusted_probe, unknown_after_restore, end_reached, end_recheck };
mtype = { same_start, declaration, no_suspect, catalog_bound };
mtype = { reinstatement_at_end, end_from_probe, automatic_recovery, accepted_loss };

byte positions[3];
byte unconfirmed;  /* Server masks. */
byte suspect;
bit has_dropped_batch, has_rolled_back;
byte committed;  /* For checking only. */

/* The catalog. */
bit is_end_known = true;
byte known_end;
byte final_position;
bit may_have_owner;
byte declared_lost;

/* The hosts. */
bit is_open_in_flight, is_owned;

/* The memory of a reinstatement. */
#define IDLE 0
#define HAS_READ_END 1
#define HAS_PROBED 2
#define HAS_STORED_MEMBERSHIP 3
byte step, read_end, voters, restarted, target;
bit has_read_end;
hidden byte probed_end;

#define IS_QUORUM(mask) ((mask) == 3 || (mask) >= 5)
#define IS_TRUSTED(mask) ((mask) == ALL_SERVERS || IS_QUORUM((mask) & ~unconfirmed))
#define POSITION(mask, index) (HAS_BIT(mask, index) -> positions[index] : 0)
#define MOST_ADVANCED(mask) MAX(MAX(POSITION(mask, 0), POSITION(mask, 1)), POSITION(mask, 2))

inline raise_positions(mask, last_record) {
  WHEN(HAS_BIT(mask, 0), positions[0] = MAX(positions[0], last_record));
  WHEN(HAS_BIT(mask, 1), positions[1] = MAX(positions[1], last_record));
  WHEN(HAS_BIT(mask, 2), positions[2] = MAX(positions[2], last_record))
}

inline confirm_servers(mask, last_record) {
  raise_positions(mask, last_record);
  unconfirmed = unconfirmed & ~(mask);
  suspect = suspect & ~(mask)
}

inline reboot_server(index) {
  unconfirmed = unconfirmed | BIT(index);
  WHEN(step >= HAS_PROBED, restarted = restarted | BIT(index))
}

inline record_end(last_record) {
  WHEN(!may_have_owner || !GUARD(no_pending_open), is_end_known = true; known_end = last_record)
}

inline clear_end() {
  WHEN(is_end_known, final_position = known_end);
  is_end_known = false;
  known_end = 0
}

inline end_reinstatement() {
  step = IDLE; read_end = 0; has_read_end = false; voters = 0; restarted = 0; target = 0
}

inline recover_log(mask) {
  COVER(automatic_recovery, committed > 0);
  assert(MOST_ADVANCED(mask) >= MAX(final_position, known_end));
  /* Only this loss is outside the fault model. */
  assert(MOST_ADVANCED(mask) >= committed || (has_rolled_back && declared_lost != 0));
  COVER(accepted_loss, MOST_ADVANCED(mask) < committed);
  committed = MOST_ADVANCED(mask);
  confirm_servers(mask, committed);
  /* The minimum epoch ends the owner, and the new membership the reinstatement. */
  is_owned = false;
  end_reinstatement()
}

/* The servers of `mask` answer, and the others are silent. */
#define QUORUM_STEPS(mask) \
  :: d_step { ((mask) & declared_lost) == 0 && is_open_in_flight && IS_TRUSTED(mask) -> \
       assert(MOST_ADVANCED(mask) >= committed); \
       is_open_in_flight = false; is_owned = true } \
  :: d_step { ((mask) & declared_lost) == 0 && is_owned && ((mask) & unconfirmed) == 0 && committed < MAX_POSITION -> \
       committed++; raise_positions(mask, committed) } \
  :: d_step { ((mask) & declared_lost) == 0 && !is_end_known && (IS_TRUSTED(mask) || !GUARD(trusted_probe)) -> \
       probed_end = MOST_ADVANCED(mask); record_end(probed_end); \
       COVER(end_from_probe, is_end_known && known_end > 0) } \
  :: d_step { ((mask) & declared_lost) == 0 && step == HAS_READ_END && ((mask) & unconfirmed) != 0 && \
              (IS_TRUSTED(mask) || (has_read_end && ((mask) & suspect) == 0 && \
                                    (MOST_ADVANCED(mask) >= read_end || !GUARD(end_reached)))) -> \
       COVER(reinstatement_at_end, !IS_TRUSTED(mask) && read_end > 0 && has_rolled_back); \
       step = HAS_PROBED; voters = mask; target = MOST_ADVANCED(mask) } \
  :: d_step { (mask) != ALL_SERVERS && !IS_TRUSTED(mask) && ((mask) & declared_lost) == 0 && \
              (declared_lost != 0 || !GUARD(declaration)) && (((mask) & suspect) == 0 || !GUARD(no_suspect)) && \
              (MOST_ADVANCED(mask) >= MAX(final_position, known_end) || !GUARD(catalog_bound)) -> \
       recover_log(mask) }

#define SERVER_STEPS(index) \
  :: d_step { reboot_server(index) } \
  :: d_step { declared_lost == 0 -> declared_lost = BIT(index) } \
  :: d_step { step == HAS_STORED_MEMBERSHIP && HAS_BIT(voters, index) && \
              (!HAS_BIT(restarted, index) || !GUARD(same_start)) -> \
       confirm_servers(BIT(index), target) } \
  :: d_step { is_owned && HAS_BIT(unconfirmed, index) -> confirm_servers(BIT(index), committed) }

active proctype run_log() {
  do
  QUORUM_STEPS(3)
  QUORUM_STEPS(5)
  QUORUM_STEPS(6)
  QUORUM_STEPS(ALL_SERVERS)
  SERVER_STEPS(0)
  SERVER_STEPS(1)
  SERVER_STEPS(2)
  :: d_step { !has_rolled_back && !has_dropped_batch && positions[0] > 0 ->
       has_rolled_back = true; positions[0]--; reboot_server(0) }
  :: d_step { !has_rolled_back && !has_dropped_batch && positions[0] > 0 ->
       has_dropped_batch = true; suspect = 1; positions[0]--; reboot_server(0) }

  /* An open may be delayed for any time. */
  :: d_step { !is_open_in_flight && !is_owned ->
       WHEN(GUARD(clearing_before_open), clear_end());
       may_have_owner = true; is_open_in_flight = true }
  :: d_step { is_owned -> is_owned = false }  /* A crash. */
  :: d_step { is_owned -> is_owned = false; may_have_owner = false }  /* A close that returns no positions. */
  :: d_step { is_owned -> is_owned = false; may_have_owner = false; record_end(committed) }
  /* Records of version 0.2.0 or of a recovered catalog have an end that may be outdated. */
  :: d_step { step == IDLE && !is_open_in_flight && !is_owned ->
       known_end = final_position; is_end_known = true;
       WHEN(GUARD(unknown_after_restore), clear_end()) }

  :: d_step { step == IDLE -> step = HAS_READ_END; has_read_end = is_end_known; read_end = known_end }
  :: d_step { step == HAS_PROBED &&
              (!has_read_end || (is_end_known && known_end == read_end) || !GUARD(end_recheck)) ->
       step = HAS_STORED_MEMBERSHIP }
  :: d_step { step != IDLE -> end_reinstatement() }  /* Also a failover. */
  od
}
