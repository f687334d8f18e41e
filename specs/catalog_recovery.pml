/*
 * The continuation of the catalog after a forced recovery of its log, across crashes of the leader and restores
 * of etcd. Models src/controller/catalog/catalog_continuation.cc.
 *
 * catalog.pml shows that a log with a quorum has every transaction, so the log is one object here. Records are
 * the number of the last transaction that they include. `min_epoch` counts the forced recoveries.
 */
#include "checks.pml"

#define MAX_TRANSACTION_COUNT 3
#define MAX_RECOVERY_COUNT 2

mtype = { epoch_of_head, held_log, marks_in_snapshot, more_advanced_source };
mtype = { lossless_continuation, marked_loss, continuation_by_successor };

typedef Records {
  byte last;
  bool is_marked;
  byte head_epoch
};
#define COPY(target, source) \
  target.last = source.last; target.is_marked = source.is_marked; target.head_epoch = source.head_epoch

Records log, etcd, backup, memory;
byte acknowledged, min_epoch;
bool has_quorum = true;
/* The leader is writable; its records are verified; it has run the last forced recovery. */
bool is_open = true, is_verified = true, has_recovered;

active proctype run_steps() {
  do
  :: atomic { is_open && has_quorum ->
       /* An unmarked record takes effect, so it must be current. */
       assert(memory.is_marked || memory.last == acknowledged);
       if
       :: !memory.is_marked && acknowledged < MAX_TRANSACTION_COUNT -> acknowledged++; memory.last++
       /* The operator confirms, and so accepts the records as they are. */
       :: memory.is_marked -> memory.is_marked = false; acknowledged = memory.last
       :: skip
       fi;
       COPY(log, memory); COPY(etcd, memory) }
  :: atomic { !etcd.is_marked -> COPY(backup, etcd) }
  /* A failover, with or without a restore. */
  :: atomic { is_open = false; is_verified = false; has_recovered = false;
       if :: COPY(etcd, backup) :: skip fi;
       COPY(memory, etcd) }
  /* Two servers are lost, and the third may lag. */
  :: atomic { has_quorum && min_epoch < MAX_RECOVERY_COUNT -> has_quorum = false; is_open = false;
       if :: log.last > 0 -> log.last-- :: skip fi }
  :: atomic { !has_quorum -> has_quorum = true; min_epoch++; has_recovered = true }
  :: atomic { has_quorum && !is_open ->
       if
       :: log.head_epoch < min_epoch && (GUARD(epoch_of_head) || has_recovered) ->
          COVER(continuation_by_successor, !has_recovered);
          if
          :: is_verified || !GUARD(held_log) ->
             COVER(lossless_continuation, log.last < memory.last);
             COPY(log, memory)
          :: else ->
             WHEN(GUARD(more_advanced_source) && etcd.last > log.last, log.last = etcd.last);
             assert(log.last >= etcd.last);
             COVER(marked_loss, log.last < acknowledged);
             log.is_marked = GUARD(marks_in_snapshot)
          fi;
          log.head_epoch = min_epoch
       /* The replay is a step of its own, so a crash can follow the snapshot. */
       :: else -> COPY(memory, log); COPY(etcd, log); is_open = true; is_verified = true
       fi }
  od
}
