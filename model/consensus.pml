/*
 * Election, commit, the read barrier and the restart rules of src/consensus.
 * model/README.md lists the properties, the abstractions and the planted bugs.
 *
 * Parameters: MASTER_COUNT, CAMPAIGN_COUNT, MAX_TXID, HAS_READER, HAS_TWIN, HAS_CLIENT,
 * REBOOT_COUNT, and DISK_LOSS_COUNT: how many reboots may replace the disk with an older or empty one.
 * With HAS_TWIN, one master gets a replacement or a clone while its original process still runs,
 * and entries are durable at once, which keeps the search small. With HAS_CLIENT, a client gets the
 * tentative result of one entry and counts its acknowledgements.
 */

#ifdef BUG_SMALL_QUORUM
#define MAJORITY (MASTER_COUNT / 2)
#else
#define MAJORITY (MASTER_COUNT / 2 + 1)
#endif
#define LARGEST_MINORITY ((MASTER_COUNT - 1) / 2)

#define PROCESS_COUNT (MASTER_COUNT + HAS_TWIN)

/* The two processes of one master, and the slot of the second before it starts. */
#define ORIGINAL 1
#define REPLACEMENT 2
#define SPARE 3
#define REPLACEMENT_RUN_ID 15
#define IS_RUNNING(master) ((!HAS_TWIN || has_spare) && master.twin != SPARE)

/* Roles. */
#define FOLLOWER 0
#define CANDIDATE 1
#define SEQUENCER 2

/* Disk states. Their sum over a set of masters has one octal digit for the count of each. */
#define STALE 1
#define UNVERIFIED 8
#define VERIFIED 64
#define COUNT(sum, disk_state) (sum / disk_state % 8)

#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define IS_QUORUM(sum) \
  (COUNT(sum, VERIFIED) + COUNT(sum, UNVERIFIED) >= \
   MAJORITY + MIN(COUNT(sum, UNVERIFIED), LARGEST_MINORITY - COUNT(sum, STALE)) && \
   COUNT(sum, STALE) <= LARGEST_MINORITY)

#if defined(BUG_STALE_DISK_VOTES)
#define WEIGHT(master) (master.disk_state == STALE -> VERIFIED : master.disk_state)
#elif defined(BUG_UNVERIFIED_DISK_VOTES)
#define WEIGHT(master) (master.disk_state == UNVERIFIED -> VERIFIED : master.disk_state)
#else
#define WEIGHT(master) master.disk_state
#endif

#ifdef BUG_ACKNOWLEDGE_BEFORE_FSYNC
#define ACKNOWLEDGED_TXID(master) master.last_txid
#else
#define ACKNOWLEDGED_TXID(master) master.durable_txid
#endif

#ifdef BUG_COMMIT_EARLIER_TERM
#define CAN_COMMIT(master, txid) true
#else
#define CAN_COMMIT(master, txid) (master.log[txid].term == master.term)
#endif

#ifdef BUG_NO_READ_BARRIER
#define CAN_READ(master) (master.role == SEQUENCER && CAN_COMMIT(master, master.durable_txid))
#else
#define CAN_READ(master) IS_QUORUM(outdated_response_sum)
#endif

#ifdef BUG_SUPERSEDED_PROCESS_COUNTS
#define REFUSES(receiver, sender) false
#else
#define REFUSES(receiver, sender) (sender.twin == ORIGINAL && receiver.replacement_txid > 0)
#endif

#ifdef BUG_CLIENT_IGNORES_TERM
#define CLIENT_ACCEPTS_TERM(master) true
#else
#define CLIENT_ACCEPTS_TERM(master) (master.term == client.term)
#endif

#ifdef BUG_CLIENT_IGNORES_INCARNATION
#define CLIENT_REFUSES(master) false
#else
#define CLIENT_REFUSES(master) REFUSES(client, master)
#endif

#ifdef BUG_CLIENT_IGNORES_DISK_STATE
#define CLIENT_WEIGHT(master) VERIFIED
#else
#define CLIENT_WEIGHT(master) WEIGHT(master)
#endif

/* Positions compare by term, then by txid. */
#define POSITION(log, txid) (log[txid].term * (MAX_TXID + 1) + (txid))
#define LAST_POSITION(master) POSITION(master.log, master.last_txid)

/* A term has one sequencer, so equal terms at a txid stand for equal hashes. */
#define AGREE_AT(left, right, txid) (left[txid].term == right[txid].term)

typedef Entry {
  unsigned term : 4;
  unsigned run_id : 4 /* Of the master that gets a new incarnation, or 0. */
}

/* A vote or an acknowledgement that has been delivered, so that it outlives its sender's disk. */
typedef Message {
  byte weight;
  byte txid
}

typedef Master {
  byte term;
  byte role;
  byte campaign_id;
  byte run_id; /* Zero while the disk is verified. */
  byte disk_state = VERIFIED;
  byte twin;
  byte replacement_txid; /* Of the first entry that supersedes the original, or 0. */
  bool has_lost_disk; /* Until it has caught up. Only the fault model uses it. */
  bool has_voted;
  bool has_responded;
  byte client_weight; /* Of the last acknowledgement that the client has from it. */
  byte last_txid;
  byte durable_txid;
  Entry log[MAX_TXID + 1]; /* Entry 0 and those after last_txid are zero. */
  Message sent[CAMPAIGN_COUNT + 1] /* By the campaign_id of the receiver. */
}

Master masters[PROCESS_COUNT];
Master client; /* The term of its entry, and the log and membership on which its result depends. */
bool has_subscribed;
bool has_spare;
byte campaign_count;
byte reboot_count;
byte disk_loss_count;
byte unrepaired_count;
short outdated_response_sum;
bool has_twin_responded;
bool has_original_responded;
bool has_informed_response; /* Its position is at or after the committed replacement. */

/* The committed log, which any master may learn, and history that only the assertions use. */
Entry committed[MAX_TXID + 1];
byte commit_txid;
byte commit_term;
byte commit_txid_at_read;
byte elected_term_bits;

hidden byte peer;
hidden byte entry_txid;
hidden short sum;

c_code {
  int compare_masters(const void* left, const void* right) {
    return memcmp(left, right, sizeof now.masters[0]);
  }
}

/* No state refers to a master by its index, so sorting them merges symmetric states. */
#define STEP(statements) \
  d_step { \
    statements; \
    c_code { qsort(now.masters, PROCESS_COUNT, sizeof now.masters[0], compare_masters); } \
  }

inline discard_messages(master) {
  for (peer : 0 .. PROCESS_COUNT - 1) {
    masters[peer].sent[master.campaign_id].weight = 0;
    masters[peer].sent[master.campaign_id].txid = 0
  }
  skip
}

/* A receiver keeps only the last message from the two processes of one master. */
inline discard_twin_messages(master, addressee) {
  for (peer : 0 .. PROCESS_COUNT - 1) {
    if
    :: master.twin != 0 && masters[peer].twin != 0 ->
      masters[peer].sent[addressee.campaign_id].weight = 0;
      masters[peer].sent[addressee.campaign_id].txid = 0
    :: else
    fi
  }
  skip
}

inline sum_messages(master, minimum_txid) {
  sum = 0;
  for (peer : 0 .. PROCESS_COUNT - 1) {
    sum = sum + masters[peer].sent[master.campaign_id].weight *
                (masters[peer].sent[master.campaign_id].txid >= minimum_txid)
  }
  skip
}

inline become_follower(master) {
  discard_messages(master);
  master.role = FOLLOWER;
  master.campaign_id = 0
}

inline observe_term(master, observed_term) {
  if
  :: observed_term > master.term ->
    master.term = observed_term;
    master.has_voted = false;
    become_follower(master)
  :: else
  fi
}

inline append_entry(master, entry_term, entry_run_id) {
  master.log[master.last_txid + 1].term = entry_term;
  master.log[master.last_txid + 1].run_id = entry_run_id;
  master.last_txid++;
  master.durable_txid = (HAS_TWIN -> master.last_txid : master.durable_txid);
  if
  :: entry_run_id == REPLACEMENT_RUN_ID && master.replacement_txid == 0 ->
    master.replacement_txid = master.last_txid
  :: else
  fi
}

inline remove_last_entry(master) {
  master.log[master.last_txid].term = 0;
  master.log[master.last_txid].run_id = 0;
  master.last_txid--;
  master.replacement_txid = master.replacement_txid * (master.replacement_txid <= master.last_txid);
  master.durable_txid = MIN(master.durable_txid, master.last_txid)
}

/* Copies the first entry of `source` that `master` lacks, and removes those that conflict. */
inline copy_next_entry(master, source) {
  observe_term(master, source.term);
  do
  :: !AGREE_AT(master.log, source.log, master.last_txid) -> remove_last_entry(master)
  :: else -> break
  od;
  entry_txid = master.last_txid + 1;
  append_entry(master, source.log[entry_txid].term, source.log[entry_txid].run_id);
  become_follower(master) /* A campaign ends when the log changes. */
}

inline restart_process(master) {
  do
  :: master.last_txid > master.durable_txid -> remove_last_entry(master)
  :: else -> break
  od;
  master.has_voted = true;
  become_follower(master)
}

inline check_sequencers() {
  for (peer : 0 .. PROCESS_COUNT - 1) {
    assert(masters[peer].role != SEQUENCER || masters[peer].term < commit_term ||
           AGREE_AT(masters[peer].log, committed, commit_txid))
  }
  skip
}

inline send_vote(voter, candidate) {
  observe_term(voter, candidate.term);
  voter.has_voted = true;
  discard_twin_messages(voter, candidate);
  voter.sent[candidate.campaign_id].weight = WEIGHT(voter);
  sum_messages(candidate, 0);
  if
  :: IS_QUORUM(sum) ->
    assert(!(elected_term_bits & (1 << candidate.term)));
    elected_term_bits = elected_term_bits | (1 << candidate.term);
    discard_messages(candidate);
    candidate.role = SEQUENCER;
    check_sequencers()
  :: else
  fi
}

inline commit_entries(master, end_txid) {
  assert(AGREE_AT(master.log, committed, MIN(end_txid, commit_txid)));
  do
  :: commit_txid < end_txid ->
    commit_txid++;
    commit_term = master.term;
    committed[commit_txid].term = master.log[commit_txid].term;
    committed[commit_txid].run_id = master.log[commit_txid].run_id
  :: else -> break
  od;
  check_sequencers()
}

inline send_acknowledgement(master, sequencer) {
  discard_twin_messages(master, sequencer);
  master.sent[sequencer.campaign_id].weight = WEIGHT(master);
  master.sent[sequencer.campaign_id].txid = ACKNOWLEDGED_TXID(master);
  for (entry_txid : 1 .. sequencer.last_txid) {
    sum_messages(sequencer, entry_txid);
    if
    :: CAN_COMMIT(sequencer, entry_txid) && IS_QUORUM(sum) -> commit_entries(sequencer, entry_txid)
    :: else
    fi
  }
  skip
}

inline forget_client() {
  for (peer : 0 .. PROCESS_COUNT - 1) { masters[peer].client_weight = 0 }
  do
  :: client.last_txid > 0 -> remove_last_entry(client)
  :: else -> break
  od;
  client.term = 0
}

inline send_tentative_result(master) {
  has_subscribed = true;
  client.term = master.term;
  for (entry_txid : 1 .. master.last_txid) {
    append_entry(client, master.log[entry_txid].term, master.log[entry_txid].run_id)
  }
  skip
}

/* The client goes on counting whatever happens to the sequencer, and learns of no later entry. */
inline acknowledge_to_client(master) {
  sum = 0;
  for (peer : 0 .. PROCESS_COUNT - 1) {
    masters[peer].client_weight =
        (master.twin != 0 && masters[peer].twin != 0 -> 0 : masters[peer].client_weight)
  }
  master.client_weight = CLIENT_WEIGHT(master);
  for (peer : 0 .. PROCESS_COUNT - 1) { sum = sum + masters[peer].client_weight }
  if
  :: IS_QUORUM(sum) ->
    commit_entries(client, client.last_txid);
    forget_client()
  :: else
  fi
}

inline finish_recovery(master) {
  for (entry_txid : 1 .. MIN(master.durable_txid, commit_txid)) {
    if
    :: committed[entry_txid].run_id == master.run_id &&
       AGREE_AT(master.log, committed, entry_txid) ->
      master.disk_state = VERIFIED;
      master.run_id = 0;
      unrepaired_count = unrepaired_count - master.has_lost_disk;
      master.has_lost_disk = false
    :: else
    fi
  }
  skip
}

inline replace_disk(master) {
  do
  :: d_step { master.last_txid > 0 -> remove_last_entry(master) }
  :: master.term > master.log[master.last_txid].term -> master.term--
  :: master.term == 0 -> master.disk_state = STALE; break
  :: break /* Nothing exposes the older copy. */
  od
}

/* Starts a second process of `original` on a copy of its disk, which replace_disk may then age. */
inline copy_machine(master, original) {
  original.twin = ORIGINAL;
  master.twin = REPLACEMENT;
  master.run_id = REPLACEMENT_RUN_ID;
  master.disk_state = UNVERIFIED;
  master.has_lost_disk = true;
  master.has_voted = true;
  master.has_responded = original.has_responded;
  has_twin_responded = original.has_responded;
  has_original_responded = original.has_responded;
  master.term = original.term;
  for (entry_txid : 1 .. original.durable_txid) {
    append_entry(master, original.log[entry_txid].term, original.log[entry_txid].run_id)
  }
  unrepaired_count++
}

#define self masters[_pid]

/* The steps that one master takes alone. */
active [PROCESS_COUNT] proctype run_master() {
end:
  do
  :: STEP(HAS_TWIN && !has_spare -> has_spare = true; self.twin = SPARE)
  :: STEP(IS_RUNNING(self) && self.role == SEQUENCER && self.last_txid < MAX_TXID ->
      append_entry(self, self.term, 0))
  :: STEP(HAS_CLIENT && !has_subscribed && self.role == SEQUENCER && self.last_txid < MAX_TXID ->
      append_entry(self, self.term, 0);
      send_tentative_result(self))
  :: STEP(IS_RUNNING(self) && client.last_txid > 0 && self.disk_state != STALE &&
          ACKNOWLEDGED_TXID(self) >= client.last_txid &&
          CAN_COMMIT(self, ACKNOWLEDGED_TXID(self)) && CLIENT_ACCEPTS_TERM(self) &&
          !CLIENT_REFUSES(self) ->
      acknowledge_to_client(self))
  :: STEP(IS_RUNNING(self) && self.durable_txid < self.last_txid ->
      self.durable_txid = self.last_txid)
  :: STEP(IS_RUNNING(self) && self.durable_txid < self.last_txid -> restart_process(self))
  :: STEP(self.run_id != 0 -> finish_recovery(self))
  :: atomic {
      IS_RUNNING(self) && reboot_count < REBOOT_COUNT && self.disk_state == VERIFIED &&
      self.twin != ORIGINAL ->
      reboot_count++;
      self.run_id = reboot_count;
      self.disk_state = UNVERIFIED;
      if
      :: disk_loss_count < DISK_LOSS_COUNT && unrepaired_count < LARGEST_MINORITY ->
        disk_loss_count++;
        unrepaired_count++;
        self.has_lost_disk = true;
        replace_disk(self)
      :: skip
      fi;
      skip;
      STEP(skip; restart_process(self))
    }

  /*
   * One round of the read barrier, which may start at any time. The reader waits for the highest
   * response, so it reads stale state only if a whole quorum responds with outdated positions.
   * A reader that has not heard of a replacement counts the original, but starts its round again if
   * a response makes it apply that change of the membership.
   */
  :: STEP(IS_RUNNING(self) && HAS_READER && commit_txid_at_read == 0 ->
      commit_txid_at_read = commit_txid)
  :: STEP(IS_RUNNING(self) && commit_txid_at_read > 0 && !self.has_responded &&
          !(self.twin != 0 && has_twin_responded) &&
          POSITION(self.log, self.durable_txid) <= POSITION(committed, commit_txid_at_read - 1) ->
      self.has_responded = true;
      outdated_response_sum = outdated_response_sum + WEIGHT(self);
      has_twin_responded = has_twin_responded || self.twin != 0;
      has_original_responded = has_original_responded || self.twin == ORIGINAL;
      has_informed_response = has_informed_response ||
          (self.replacement_txid > 0 && self.replacement_txid <= self.durable_txid &&
           AGREE_AT(self.log, committed, self.replacement_txid));
      assert(!CAN_READ(self) || (has_original_responded && has_informed_response)))
  od
}

#define sender masters[_pid / PROCESS_COUNT - 1]
#define receiver masters[_pid % PROCESS_COUNT]
#define IS_ACCEPTED (IS_RUNNING(sender) && IS_RUNNING(receiver) && !REFUSES(receiver, sender))

/* The messages from one master to another, or to itself. */
active [PROCESS_COUNT * PROCESS_COUNT] proctype run_link() {
end:
  do
  :: atomic {
      receiver.twin == SPARE && sender.twin == 0 && sender.disk_state == VERIFIED &&
      unrepaired_count < LARGEST_MINORITY ->
      d_step { copy_machine(receiver, sender) };
      replace_disk(receiver);
      skip;
      STEP(skip)
    }

  /* Heartbeat, after which the receiver campaigns. */
  :: STEP(IS_ACCEPTED &&
          campaign_count < CAMPAIGN_COUNT && WEIGHT(receiver) != STALE &&
          !REFUSES(receiver, receiver) && sender.term >= receiver.term ->
      observe_term(receiver, sender.term + 1);
      campaign_count++;
      receiver.campaign_id = campaign_count;
      receiver.role = CANDIDATE;
      send_vote(receiver, receiver))

  /* Vote. */
  :: STEP(IS_ACCEPTED &&
          receiver.role == CANDIDATE &&
          (sender.term < receiver.term || (sender.term == receiver.term && !sender.has_voted)) &&
          LAST_POSITION(sender) <= LAST_POSITION(receiver) ->
      send_vote(sender, receiver))

  /* Append. */
  :: STEP(IS_ACCEPTED &&
          sender.role == SEQUENCER && sender.term >= receiver.term &&
          !AGREE_AT(sender.log, receiver.log, sender.last_txid) ->
      copy_next_entry(receiver, sender))

  /* FetchResponse. */
  :: STEP(IS_ACCEPTED &&
          receiver.role != SEQUENCER && LAST_POSITION(sender) > LAST_POSITION(receiver) ->
      copy_next_entry(receiver, sender))

  /* Acknowledgement. */
  :: STEP(IS_ACCEPTED &&
          receiver.role == SEQUENCER && sender.term == receiver.term &&
          CAN_COMMIT(sender, ACKNOWLEDGED_TXID(sender)) &&
          AGREE_AT(sender.log, receiver.log, ACKNOWLEDGED_TXID(sender)) &&
          !AGREE_AT(sender.log, committed, ACKNOWLEDGED_TXID(sender)) ->
      send_acknowledgement(sender, receiver))

  /* RenewIncarnation. */
  :: STEP(IS_ACCEPTED &&
          receiver.role == SEQUENCER && receiver.last_txid < MAX_TXID && sender.run_id != 0 ->
      append_entry(receiver, receiver.term, sender.run_id))
  od
}
