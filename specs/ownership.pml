/*
 * Attach, takeover, detach, handoff, abort, in-doubt resolution and reacquisition, on an ownership log with
 * 3 replicas. Models src/ownership/state_machine.cc, its drivers and the decisions of src/host/migration.
 *
 * A replica keeps only its last record, as log.pml justifies. The lease wait is one step, as lease.pml and
 * lease_quorum.pml justify. Timeouts and probes only decide when a host acts, so here it may act at any time.
 * No promise ends an ownership. A fence's reply counts as it was when the replica accepted the fence.
 */
#include "checks.pml"

#define HOST_COUNT 3
#define NO_HOST HOST_COUNT
#define INITIAL_EPOCH 3
/* The minimum epoch of a forced recovery, which takes effect at any time. recovery.pml models its choice. */
#ifndef MIN_EPOCH
#define MIN_EPOCH 0
#endif

mtype = { epoch_check, fence_condition, repetition_holder, election_offset, commit_quorum, lease_wait,
          reacquisition_check, resumed_record, in_doubt_pause, revocation_before_serving, undoubted_abort,
          commit_after_last_byte };
mtype = { second_handoff, abort_in_doubt, abort_discards_resumed, destination_reacquires, owner_reacquires,
          attach_after_detach, takeover_during_handoff, abort_ignores_resumed, abort_while_loading,
          reacquisition_after_late_fence };

/* In the order in which one epoch can write them, so that a later record has a higher value. */
#define OWNED 1
#define RESUMED 2
#define SURRENDERED 3
#define DETACHED 4
#define RECORD(epoch, kind) ((epoch) * 8 + (kind))
#define GET_EPOCH(record) ((record) / 8)
#define GET_KIND(record) ((record) % 8)

/* The alternatives of ownership::State. unused and loading are Unowned, releasing and released are Released,
 * acquiring includes Recommitting, detached includes Detaching, and surrendered includes Surrendering. Draining and
 * Restarting send nothing. */
mtype = { unused, electing, acquiring, loading, resuming, owned, releasing, released, reacquiring,
          detached, surrendered };

typedef Host {
  mtype state = unused;
  byte record;             /* The last record sent. It can arrive at any later time. */
  byte fence_epoch;        /* The last fence sent, likewise. */
  byte max_promised_epoch;
  byte recovered;          /* The most advanced record in the replies to that fence. */
  byte source = NO_HOST;   /* The source of the handoff that gave it the group. */
  byte handoff_epoch;      /* The epoch that this handoff gave to it. */
  bit has_outgoing_handoff;
  bit can_hypervisor_resume; /* It resumes the guest by itself if it fails to send the rest of the memory. */
  bit is_in_doubt;
  bit is_commit_revoked;
  bit is_guest_running;
  byte retained_epoch;     /* During an abort: the released epoch, under whose lease it serves, or 0. */
  bit is_cache_stale       /* For checking only: another host has served since this one filled its cache. */
};

typedef Replica {
  byte promised_epoch = INITIAL_EPOCH;
  byte holder = NO_HOST;   /* Kept only while that host could repeat its fence. */
  byte last = RECORD(INITIAL_EPOCH, OWNED);
  byte acknowledged;       /* Bit h: host h knows that this replica accepted its record. */
  byte voted               /* Bit h: host h knows that this replica accepted its fence. */
};

Host hosts[HOST_COUNT];
Replica replicas[3];
byte used_host_count = 1;
byte release_count;
byte election_count;
byte min_epoch;
int started_epochs = BIT(INITIAL_EPOCH);
byte min_leased_epoch;     /* A takeover has waited for the leases of all lower epochs. */
hidden byte other;

#define self hosts[host_index]
#define replica replicas[replica_index]
#define EPOCH GET_EPOCH(self.record)
#define COUNT(field) (HAS_BIT(replicas[0].field, host_index) + HAS_BIT(replicas[1].field, host_index) + \
                      HAS_BIT(replicas[2].field, host_index))
#define IS_COMMITTED (COUNT(acknowledged) >= (GUARD(commit_quorum) -> 2 : 1))
#define IS_RECOVERING (self.state == electing || self.state == reacquiring)
#define IS_AWAITING_COMMIT (self.state == acquiring || self.state == resuming)
#define HAS_RETAINED_LEASE(host) (host.retained_epoch > 0 && host.retained_epoch >= min_leased_epoch)
#define CAN_SERVE(host) \
  ((host.state == owned && GET_EPOCH(host.record) >= min_leased_epoch) || HAS_RETAINED_LEASE(host))

/* StateMachine::get_displacement */
#define IS_DISPLACED (GET_EPOCH(self.recovered) > EPOCH && !(self.has_outgoing_handoff && \
  (self.recovered == RECORD(EPOCH + 1, SURRENDERED) || \
   (self.is_commit_revoked && GET_EPOCH(self.recovered) == EPOCH + 1))))

/* ConsensusService::admit_fence */
#define ACCEPTS_FENCE \
  (replica.promised_epoch <= (GUARD(fence_condition) -> self.max_promised_epoch : self.fence_epoch - 1) || \
   (replica.promised_epoch == self.fence_epoch && (replica.holder == host_index || !GUARD(repetition_holder))))

#define GET_SORT_KEY(entry) \
  (entry.promised_epoch << 16 | entry.last << 8 | entry.holder << 6 | entry.acknowledged << 3 | entry.voted)
#define SWAP_FIELDS SWAP(promised_epoch); SWAP(holder); SWAP(last); SWAP(acknowledged); SWAP(voted)
#include "symmetry.pml"

inline set_state(new_state) {
  self.state = new_state;
  self.recovered = 0;
  for (other : 0 .. 2) {
    replicas[other].acknowledged = replicas[other].acknowledged & ~BIT(host_index);
    replicas[other].voted = replicas[other].voted & ~BIT(host_index);
    WHEN(replicas[other].holder == host_index, replicas[other].holder = NO_HOST)
  }
  sort_replicas()
}

inline send_record(epoch, kind, new_state) {
  self.record = RECORD(epoch, kind);
  set_state(new_state)
}

inline claim_epoch(epoch) {
  assert(!HAS_BIT(started_epochs, epoch));  /* An epoch has one writer. */
  started_epochs = started_epochs | BIT(epoch)
}

inline start_recovered_epoch() {
  claim_epoch(self.fence_epoch);
  self.has_outgoing_handoff = false;
  self.is_commit_revoked = false;
  send_record(self.fence_epoch, OWNED, acquiring)
}

inline send_fence(epoch, condition, new_state) {
  self.fence_epoch = epoch;
  self.max_promised_epoch = condition;
  set_state(new_state)
}

inline start_election(new_state) {
  election_count++;
  self.fence_epoch = MAX(replica.promised_epoch, min_epoch) + (GUARD(election_offset) -> 3 : 1);
  send_fence(self.fence_epoch, replica.promised_epoch, new_state)
}

inline start_serving() {
  set_state(owned);
  self.is_guest_running = true;
  self.is_in_doubt = false;
  self.retained_epoch = 0;
  for (other : 0 .. HOST_COUNT - 1) {
    if
    :: CAN_SERVE(self) && other != host_index ->
       assert(!self.is_cache_stale);
       assert(!CAN_SERVE(hosts[other]));
       hosts[other].is_cache_stale = hosts[other].state != unused && hosts[other].state != electing
    :: else
    fi
  }
  skip
}

proctype run_host(byte host_index) {
  do
  /* A source and its destination never both run the guest. This does not depend on leases. */
  :: d_step { self.source != NO_HOST && self.is_guest_running && hosts[self.source].is_guest_running ->
       assert(false) }

  /* Attach, takeover and detach. */
  :: d_step { self.state == electing && COUNT(voted) >= 2 ->
       COVER(attach_after_detach, GET_KIND(self.recovered) == DETACHED);
       COVER(takeover_during_handoff, GET_KIND(self.recovered) == RESUMED);
       WHEN(GET_KIND(self.recovered) != DETACHED && GUARD(lease_wait),
            min_leased_epoch = MAX(min_leased_epoch, self.fence_epoch));
       start_recovered_epoch() }
  :: d_step { self.state == acquiring && IS_COMMITTED ->
       COVER(abort_in_doubt, self.is_in_doubt);
       COVER(abort_discards_resumed, self.is_in_doubt && replicas[0].last == RECORD(EPOCH - 1, RESUMED));
       COVER(abort_while_loading, self.is_in_doubt && hosts[used_host_count - 1].state == loading);
       COVER(destination_reacquires, self.source != NO_HOST && !self.is_guest_running && !self.is_in_doubt);
       COVER(owner_reacquires, host_index == 0 && release_count == 0);
       start_serving() }
  :: d_step { self.state == owned && release_count < MAX_RELEASE_COUNT ->
       release_count++;
       self.is_guest_running = false;
       send_record(EPOCH, DETACHED, detached) }

  /* The source of a handoff. Its release is a message, which it may send without knowing of a takeover. */
  :: d_step { self.state == owned && release_count < MAX_RELEASE_COUNT ->
       release_count++;
       self.is_guest_running = false;
       self.has_outgoing_handoff = true;
       self.can_hypervisor_resume = true;
       set_state(releasing) }
  /* The hypervisor has written the last byte of the guest's state. */
  :: d_step { self.can_hypervisor_resume ->
       self.can_hypervisor_resume = false }
  :: d_step { self.can_hypervisor_resume ->
       self.can_hypervisor_resume = false;
       self.is_guest_running = true }
  /* The commit request, which includes the release. Its delay or loss is equivalent to a slow load. */
  :: d_step { self.state == releasing && used_host_count < HOST_COUNT && !self.is_guest_running &&
              (!self.can_hypervisor_resume || !GUARD(commit_after_last_byte)) ->
       self.is_in_doubt = true;
       hosts[used_host_count].state = loading;
       hosts[used_host_count].source = host_index;
       hosts[used_host_count].handoff_epoch = EPOCH + 1;
       used_host_count++;
       set_state(released) }
  :: d_step { self.state == releasing || self.state == released ->
       self.is_guest_running = !self.is_in_doubt || !GUARD(in_doubt_pause);
       WHEN(!self.is_in_doubt || !GUARD(undoubted_abort), self.retained_epoch = EPOCH);
       assert(!HAS_RETAINED_LEASE(self) || !self.is_cache_stale);
       self.can_hypervisor_resume = false;
       send_fence(EPOCH + 2, EPOCH + 1, reacquiring) }

  /* The destination of a handoff. It writes nothing before the guest's state has loaded. */
  :: d_step { self.state == loading ->
       claim_epoch(self.handoff_epoch);
       send_record(self.handoff_epoch, RESUMED, resuming) }
  :: d_step { self.state == resuming && (IS_COMMITTED || !GUARD(resumed_record)) ->
       COVER(second_handoff, self.source == 1 && EPOCH == INITIAL_EPOCH + 2);
       start_serving() }

  /* The load fails, or the source revokes its commit. SURRENDERED follows only a committed RESUMED. */
  :: d_step { self.state == loading ->
       set_state(surrendered) }
  :: d_step { (self.state == resuming || (self.state == owned && !GUARD(revocation_before_serving))) &&
              GET_KIND(self.record) == RESUMED ->
       send_record(EPOCH, (IS_COMMITTED -> SURRENDERED : RESUMED), surrendered) }
  /* The reply, which may be lost. */
  :: d_step { self.state == surrendered && hosts[self.source].state == released &&
              GET_EPOCH(hosts[self.source].record) < self.handoff_epoch && hosts[self.source].is_in_doubt ->
       hosts[self.source].is_in_doubt = false;
       hosts[self.source].is_commit_revoked = true }

  /* The end of an abort or a reacquisition. */
  :: d_step { self.state == reacquiring && COUNT(voted) >= 2 &&
              (!IS_DISPLACED || !GUARD(reacquisition_check)) ->
       COVER(abort_ignores_resumed, self.recovered == RECORD(EPOCH + 1, RESUMED) && self.is_commit_revoked);
       start_recovered_epoch() }
  od
}

inline promise_epoch(epoch) {
  replica.promised_epoch = MAX(replica.promised_epoch, epoch);
  replica.holder = (IS_RECOVERING && epoch == self.fence_epoch -> host_index : NO_HOST);
  sort_replicas()
}

/* Once a quorum has replied, it does not matter which one, so all bits are set. */
#define SET_HOST_BIT(mask) mask = mask | BIT(host_index)
#define COUNT_REPLY(field) SET_HOST_BIT(replica.field); WHEN(COUNT(field) == 2, \
  SET_HOST_BIT(replicas[0].field); SET_HOST_BIT(replicas[1].field); SET_HOST_BIT(replicas[2].field))

/* The requests of one host to one replica. */
proctype deliver_requests(byte host_index; byte replica_index) {
  do
  :: d_step { self.record > 0 && (EPOCH >= replica.promised_epoch || !GUARD(epoch_check)) ->
       replica.last = MAX(replica.last, self.record);
       WHEN(IS_AWAITING_COMMIT, COUNT_REPLY(acknowledged));
       promise_epoch(EPOCH) }
  :: d_step { ACCEPTS_FENCE && IS_RECOVERING && COUNT(voted) < 2 ->
       COUNT_REPLY(voted);
       self.recovered = MAX(self.recovered, replica.last);
       promise_epoch(self.fence_epoch) }
  /* The reply is lost, late or ignored. */
  :: d_step { ACCEPTS_FENCE ->
       promise_epoch(self.fence_epoch) }

  :: d_step { min_epoch < MIN_EPOCH && election_count < MAX_ELECTION_COUNT -> min_epoch = MIN_EPOCH }
  /* A probe, which may learn the promise of any replica, starts an acquisition or a reacquisition. */
  :: d_step { election_count < MAX_ELECTION_COUNT &&
              (host_index == used_host_count || self.state == electing) ->
       used_host_count = MAX(used_host_count, host_index + 1);
       start_election(electing) }
  :: d_step { election_count < MAX_ELECTION_COUNT && replica.promised_epoch >= EPOCH &&
              (self.state == owned || self.state == resuming || self.state == reacquiring ||
               self.state == acquiring /* A late fence has rejected its record. */ ||
               self.state == detached /* The same, or a graceful restart, which the guest survives. */) ->
       COVER(reacquisition_after_late_fence, self.state == acquiring && replica.promised_epoch > EPOCH);
       start_election(reacquiring) }
  od
}

init {
  byte index;
  atomic {
    hosts[0].state = owned;
    hosts[0].record = RECORD(INITIAL_EPOCH, OWNED);
    hosts[0].is_guest_running = true;
    for (index : 0 .. HOST_COUNT - 1) {
      run run_host(index);
      run deliver_requests(index, 0);
      run deliver_requests(index, 1);
      run deliver_requests(index, 2)
    }
  }
}
