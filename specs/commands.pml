/*
 * The requests of commands for one ownership group, which the network may delay for any time. Models
 * HostClient::call_group, GroupManager and the handlers that use it, host::GroupTable::admit_request, and
 * max_owner_epoch in replication::win_election. No step reads a clock.
 *
 * An election on the ownership log is one step, as ownership.pml justifies. A new leader continues from the
 * catalog, so a failover only loses answers. A host may restart, which ends its ownership but not its record.
 *
 * The operator's commands are "attach to host h", which may be a takeover, and "detach". Each can override a
 * pending one. Once a command has an outcome, no delayed request may change who has the group.
 */
#include "checks.pml"

#define NOBODY 2
#define OPEN 1
#define CLOSE 2
#define FENCE 3

mtype = { generation_check, incarnation_check, max_owner_epoch, withdrawing_record, confirmation_fence,
          unanswered_is_pending };
mtype = { late_open_completes_command, overridden_command, rejected_command, reacquisition };

typedef Request {
  byte kind;  /* 0 once it has been delivered. */
  bit host;
  bit incarnation;
  byte generation;
  byte max_epoch
};

Request requests[MAX_REQUEST_COUNT];
/* Storage: the epoch of the last ownership record. */
byte epoch;
/* The hosts. */
byte owner = NOBODY;
byte seen_generations[2];
bit incarnations[2];
/* The catalog. Request i has the generation i + 1. */
byte generation;
byte max_open_epoch;
bit has_unanswered_open;
byte target = NOBODY;
bit is_pending;
byte command_count;
/* The pending command: its first generation, and the hosts that have answered its latest request. */
byte first_generation;
byte answered_mask;
/* For the property: who had the group when the last command ended. */
byte reported_owner = NOBODY;

#define request requests[choice]
#define IS_ADMITTED ((!GUARD(incarnation_check) || request.incarnation == incarnations[request.host]) && \
                     (!GUARD(generation_check) || request.generation >= seen_generations[request.host]))
#define IS_LATEST (is_pending && request.generation == generation && request.generation >= first_generation)
#define MAY_OPEN_SUCCEED (has_unanswered_open && epoch <= max_open_epoch)
#define CAN_SEND (is_pending && generation < MAX_REQUEST_COUNT)

inline send(request_kind, host_index) {
  requests[generation].kind = request_kind;
  requests[generation].host = host_index;
  requests[generation].incarnation = incarnations[host_index];
  requests[generation].generation = generation + 1;
  requests[generation].max_epoch = epoch;
  generation++;
  answered_mask = answered_mask & ~BIT(host_index)
}

inline finish_command() {
  is_pending = 0;
  reported_owner = owner
}

inline deliver() {
  if
  :: IS_ADMITTED ->
     seen_generations[request.host] = MAX(seen_generations[request.host], request.generation);
     if
     :: request.kind == OPEN && owner != request.host && (epoch <= request.max_epoch || !GUARD(max_owner_epoch)) ->
        COVER(late_open_completes_command, request.generation < generation && target == request.host);
        epoch++;
        owner = request.host
     /* The host refuses, and answers. That is a rejection only if no other open is outstanding. */
     :: request.kind == OPEN && IS_LATEST && request.generation == first_generation && command_count == 1 ->
        COVER(rejected_command, true);
        finish_command()
     :: request.kind == CLOSE && owner == request.host -> owner = NOBODY
     :: request.kind != CLOSE || owner != request.host
     fi;
     if
     :: IS_LATEST -> answered_mask = answered_mask | BIT(request.host)
     :: true
     fi
  :: else
  fi;
  request.kind = 0;
  request.max_epoch = 0;
  request.incarnation = 0;
  request.host = 0
}

active proctype system() {
  byte choice;
  do
  :: atomic {
       command_count < MAX_COMMAND_COUNT ->
       COVER(overridden_command, is_pending);
       select (choice : 0 .. 2);
       target = choice;
       choice = 0;
       is_pending = 1;
       command_count++;
       first_generation = generation + 1;
       answered_mask = 0
     }
  /* An attempt of an attachment. */
  :: atomic {
       CAN_SEND && target != NOBODY && owner != target ->
       has_unanswered_open = 1;
       max_open_epoch = epoch;
       send(OPEN, target)
     }
  :: atomic { CAN_SEND && target != NOBODY && owner == target -> send(FENCE, target) }
  :: atomic {
       is_pending && target != NOBODY && owner == target && MAY_OPEN_SUCCEED ->
       COVER(reacquisition, true);
       epoch++
     }
  :: atomic {
       is_pending && target != NOBODY && owner == target && !MAY_OPEN_SUCCEED &&
       (HAS_BIT(answered_mask, target) || !GUARD(confirmation_fence)) -> finish_command()
     }
  /* An attempt of a detachment. The controller writes the later record itself. */
  :: atomic { CAN_SEND && target == NOBODY && owner != NOBODY -> send(CLOSE, owner) }
  :: atomic { is_pending && target == NOBODY && owner == NOBODY && MAY_OPEN_SUCCEED -> epoch++ }
  :: atomic {
       is_pending && target == NOBODY && owner == NOBODY && (!MAY_OPEN_SUCCEED || !GUARD(withdrawing_record)) ->
       finish_command()
     }
  /* A timeout. */
  :: atomic { is_pending && !GUARD(unanswered_is_pending) -> finish_command() }
  /* The next process has forgotten the generations. It may continue the ownership, as after a graceful stop. */
  :: atomic {
       incarnations[0] == 0 ->
       incarnations[0] = 1;
       seen_generations[0] = 0;
       if
       :: owner == 0 -> owner = NOBODY; WHEN(!is_pending, reported_owner = NOBODY)
       :: true
       fi
     }
  :: atomic {
       select (choice : 0 .. MAX_REQUEST_COUNT - 1);
       WHEN(requests[choice].kind != 0, deliver());
       choice = 0;
       assert(is_pending || owner == reported_owner)
     }
  od
}
