/*
 * The seal of a group's overlays for a snapshot. Models src/host/disk_change.cc, Holder::start_recovered_epoch in
 * src/ownership/holder.cc, and src/protocol/size_record.cc.
 *
 * Acquisitions are ordered by epoch, and only the latest holder serves, as ownership.pml and the lease models justify.
 * A disk has one log. Write number n goes to disk n % 2. A crash of the daemon repeats the owner's acquisition.
 */
#include "checks.pml"

#define DISK_COUNT 2
#define ALL_DISKS 3

mtype = { final_flush, held_requests, seal_check, seal_commit, all_disks, takeover_mark, mark_retention, withdrawn_open };
mtype = { whole_after_takeover, absent_snapshot, dropped_seal, refused_layout, write_after_seal };
mtype = { idle, recovering, serving, holding };
/* in_doubt: the record is on fewer replicas than a quorum. */
mtype = { unsealed, in_doubt, sealed };

typedef Holder {
  mtype state = idle;
  byte epoch;
  bit has_new_layout;
  bit is_takeover;
  byte dirty_writes;
  byte sent_disks;      /* Whose old log has the epoch start. */
  byte recovered_disks  /* Whose old log has committed it. */
};

typedef OldLog {
  byte promised_epoch;
  mtype seal = unsealed;
  bit is_sealed_after_takeover
};

Holder holders[2];
OldLog logs[DISK_COUNT];
byte owner_epoch;
bit is_detached = true;
byte write_count;
/* Sets of write numbers. */
byte old_writes, new_writes, lost_writes, required_writes;
bit has_intent, is_recorded, has_taken_over;

#define self holders[_pid]
#define IS_OWNER (self.epoch == owner_epoch)
#define ACKNOWLEDGED_WRITES (BIT(write_count) - 1)
#define HAS_MARK (logs[0].is_sealed_after_takeover || logs[1].is_sealed_after_takeover)
#define IS_PREFIX(writes) (((writes) & ((writes) + 1)) == 0)

inline start_acquisition(is_new_layout, is_displacing) {
  owner_epoch++;
  self.epoch = owner_epoch;
  self.state = recovering;
  self.has_new_layout = is_new_layout;
  self.is_takeover = is_displacing;
  self.sent_disks = 0;
  self.recovered_disks = 0;
  is_detached = false
}

inline write_back(number) {
  (self.state == serving || self.state == holding) && HAS_BIT(self.dirty_writes, number) &&
      logs[number % DISK_COUNT].promised_epoch <= self.epoch ->
  self.dirty_writes = self.dirty_writes & ~BIT(number);
  if
  :: self.has_new_layout -> COVER(write_after_seal, is_recorded); new_writes = new_writes | BIT(number)
  /* A sealed layer never changes. */
  :: else -> assert(!is_recorded && new_writes == 0); old_writes = old_writes | BIT(number)
  fi
}

inline recover_log(disk) {
  self.state == recovering && !HAS_BIT(self.sent_disks, disk) && logs[disk].promised_epoch <= self.epoch ->
  logs[disk].promised_epoch = self.epoch;
  if
  :: logs[disk].seal == in_doubt ->
       COVER(dropped_seal, true); logs[disk].seal = unsealed; logs[disk].is_sealed_after_takeover = false
  :: true
  fi;
  if
  :: !self.has_new_layout && logs[disk].seal != unsealed && GUARD(seal_check) ->
       COVER(refused_layout, true); self.state = idle
  :: self.has_new_layout && (logs[disk].seal == unsealed || !GUARD(mark_retention)) ->
       logs[disk].seal = in_doubt;
       logs[disk].is_sealed_after_takeover = self.is_takeover && GUARD(takeover_mark)
  :: else
  fi;
  self.sent_disks = self.sent_disks | BIT(disk)
}

inline commit_epoch_start(disk) {
  self.state == recovering && HAS_BIT(self.sent_disks, disk) && logs[disk].promised_epoch == self.epoch ->
  WHEN(logs[disk].seal == in_doubt && GUARD(seal_commit), logs[disk].seal = sealed);
  self.recovered_disks = self.recovered_disks | BIT(disk)
}

active [2] proctype run_holder() {
  do
  /* The controller records the intent. Its command must include these writes. */
  :: d_step { !has_intent -> has_intent = true; required_writes = ACKNOWLEDGED_WRITES & ~lost_writes }

  /* An attach or a takeover. The old layout is that of a delayed open, or of a catalog that has lost the snapshot. */
  :: atomic { self.state == idle && owner_epoch < MAX_EPOCH ->
       has_taken_over = has_taken_over || (has_intent && !is_detached);
       lost_writes = ACKNOWLEDGED_WRITES & ~old_writes & ~new_writes;
       if
       :: has_intent -> start_acquisition(true, !is_detached)
       :: !has_intent || is_recorded || new_writes != 0 || !GUARD(withdrawn_open) ->
            start_acquisition(false, !is_detached)
       fi }
  :: atomic { recover_log(0) }
  :: atomic { recover_log(1) }
  :: d_step { commit_epoch_start(0) }
  :: d_step { commit_epoch_start(1) }
  :: d_step { self.state == recovering && IS_OWNER &&
              (self.recovered_disks == ALL_DISKS || (self.recovered_disks != 0 && !GUARD(all_disks))) ->
       /* No owner serves a disk without its newest layer. */
       assert(self.has_new_layout || (!is_recorded && new_writes == 0));
       self.state = serving }

  :: d_step { (self.state == serving || (self.state == holding && !GUARD(held_requests))) && IS_OWNER &&
              write_count < WRITE_COUNT ->
       self.dirty_writes = self.dirty_writes | BIT(write_count); write_count++ }
  :: d_step { write_back(0) }
  :: d_step { write_back(1) }
  :: d_step { write_back(2) }

  /* The owner's seal. sent_disks is the set of flushed disks meanwhile. */
  :: d_step { self.state == serving && has_intent && !self.has_new_layout -> self.state = holding; self.sent_disks = 0 }
  :: d_step { self.state == holding && ((self.dirty_writes & 5) == 0 || !GUARD(final_flush)) ->
       self.sent_disks = self.sent_disks | BIT(0) }
  :: d_step { self.state == holding && (self.dirty_writes & 2) == 0 -> self.sent_disks = self.sent_disks | BIT(1) }
  :: d_step { self.state == holding -> self.state = serving }
  :: d_step { self.state == holding && self.sent_disks == ALL_DISKS && IS_OWNER && owner_epoch < MAX_EPOCH ->
       self.dirty_writes = 0; start_acquisition(true, false) }

  /* A crash of the daemon keeps the cache and the layout. An unfinished attach or takeover does not survive it. */
  :: d_step { self.state != idle && (self.state != recovering || !self.is_takeover) && IS_OWNER &&
              owner_epoch < MAX_EPOCH ->
       start_acquisition(self.has_new_layout, false) }
  :: d_step { self.state == serving && self.dirty_writes == 0 && IS_OWNER -> self.state = idle; is_detached = true }
  :: d_step { self.state != idle -> self.state = idle; self.dirty_writes = 0 }

  /* The controller learns the result. A whole snapshot has the required writes, and is of one instant. */
  :: d_step { self.state == serving && self.has_new_layout && !is_recorded ->
       is_recorded = true;
       COVER(absent_snapshot, HAS_MARK);
       COVER(whole_after_takeover, !HAS_MARK && has_taken_over);
       assert(HAS_MARK || (old_writes & required_writes) == required_writes);
       assert(HAS_MARK || lost_writes != 0 || IS_PREFIX(old_writes)) }
  od
}
