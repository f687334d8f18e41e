/*
 * An owner at epoch 1 reacquires its ownership log on virtual servers, of which server 0 is reverted once with its
 * memory. Another host competes: the destination of its handoff, which needs no fence, or one that takes over.
 * Models Reacquisition::forget_end_above, abort_release and resolve_in_doubt, and src/protocol/trust.h.
 *
 * The property: the owner does not continue after the other host has served.
 */
#include "checks.pml"

#define SERVER_COUNT 3
#define ALL_SERVERS 7
#define IS_MAJORITY(mask) (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) >= 2)
#define COMPETITOR_EPOCH (IS_HANDOFF -> 2 : 4)

mtype = { takeover_needs_all, foreign_promise, doubt };
mtype = { reacquisition_on_two_servers, reacquisition_above_competitor };

typedef Server {
  byte promised_epoch = 1;
  bit has_competitor_record
};

Server servers[SERVER_COUNT];
Server snapshot;
bit has_snapshot, has_reverted;

/* The competitor. A destination has the source's commit only if the source is then in doubt. */
byte competitor_fences, competitor_appends;
bit is_in_doubt;

/* The owner. `votes` have accepted its fence, and lack the competitor's record. */
byte fence_epoch, max_promised_epoch, votes;
bit has_reacquired;

#define server servers[server_index]
#define IS_ELECTED (IS_HANDOFF -> is_in_doubt : \
  competitor_fences == ALL_SERVERS || (IS_MAJORITY(competitor_fences) && !GUARD(takeover_needs_all)))
#define KNOWS_END ((max_promised_epoch <= 1 + IS_HANDOFF || !GUARD(foreign_promise)) && (!is_in_doubt || !GUARD(doubt)))

proctype deliver_requests(byte server_index) {
  do
  :: d_step { !IS_HANDOFF && server.promised_epoch < COMPETITOR_EPOCH ->
       server.promised_epoch = COMPETITOR_EPOCH;
       competitor_fences = competitor_fences | BIT(server_index) }
  :: d_step { IS_ELECTED && server.promised_epoch <= COMPETITOR_EPOCH ->
       server.promised_epoch = COMPETITOR_EPOCH;
       server.has_competitor_record = true;
       competitor_appends = competitor_appends | BIT(server_index) }
  :: d_step { fence_epoch != 0 && server.promised_epoch <= max_promised_epoch ->
       /* The owner and a takeover both choose 4, and a replica promises an epoch to only one holder. */
       server.promised_epoch = MAX(fence_epoch, COMPETITOR_EPOCH + 1);
       WHEN(!server.has_competitor_record, votes = votes | BIT(server_index)) }
  od
}

active proctype run_owner() {
  do
  :: d_step { IS_HANDOFF && fence_epoch == 0 -> is_in_doubt = true }
  /* An abort, or a new epoch without a competitor. */
  :: d_step { fence_epoch == 0 ->
       max_promised_epoch = 1 + IS_HANDOFF;
       fence_epoch = 4 - IS_HANDOFF }
  /* It supersedes a takeover that seems to have failed. */
  :: d_step { !IS_HANDOFF && !has_reacquired && fence_epoch == 0 ->
       max_promised_epoch = COMPETITOR_EPOCH;
       fence_epoch = COMPETITOR_EPOCH + 3 }
  :: d_step { votes == ALL_SERVERS || (IS_MAJORITY(votes) && KNOWS_END) ->
       COVER(reacquisition_on_two_servers, votes != ALL_SERVERS);
       COVER(reacquisition_above_competitor, competitor_fences == ALL_SERVERS);
       has_reacquired = true }
  :: d_step { has_reacquired && IS_MAJORITY(competitor_appends) -> assert(false) }
  od
}

active proctype revert_server() {
  do
  :: d_step { !has_snapshot ->
       has_snapshot = true;
       snapshot.promised_epoch = servers[0].promised_epoch;
       snapshot.has_competitor_record = servers[0].has_competitor_record }
  :: d_step { has_snapshot && !has_reverted ->
       has_reverted = true;
       servers[0].promised_epoch = snapshot.promised_epoch;
       servers[0].has_competitor_record = snapshot.has_competitor_record }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. SERVER_COUNT - 1) {
      run deliver_requests(index)
    }
  }
}
