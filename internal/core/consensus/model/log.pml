/* The protocol of package consensus: Raft with durable logs, voter IDs that end with a doubtful disk, joint changes of
   members, the founding of a cluster, awaited members, retirement, and recovery. check.sh runs it with each mutation.

   It asserts that
   - no confirmed command is lost, and no two histories are confirmed;
   - a confirmation for a switch includes every confirmed command, unless the cluster awaits a member;
   - no cluster of an earlier group confirms anything after a recovery.

   An election, a founding and the replication of a whole log to one follower are atomic. Acknowledgements, commits and faults
   are separate steps. Any step may be delayed for ever, which covers pauses, partitions and restarts with an intact disk.
   One disk at a time may be old without being known as lost, and then no other disk is lost. */

#ifndef PROCESS_COUNT
#define PROCESS_COUNT 3 /* A fourth can replace the third. */
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 1
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_CHANGES
#define MAX_CHANGES 1
#endif
#ifndef MAX_FOUNDINGS
#define MAX_FOUNDINGS 2
#endif
#ifndef MAX_RETIREMENTS
#define MAX_RETIREMENTS 0
#endif
#ifndef MAX_COMMANDS
#define MAX_COMMANDS 1
#endif

/* A set of processes, or of commands, is a bit mask. Each command is appended to one log, so a subset is a prefix. */
#define BIT(i) (1 << (i))
#define HAS(mask, i) (((mask) >> (i)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))
#define IS_SUBSET(a, b) (((a) & ~(b)) == 0)
#define FIRST_MEMBERS 7
#define SECOND_MEMBERS 11
#define ALL (BIT(PROCESS_COUNT) - 1)

#define LOST 0
#define UNVERIFIED 1
#define INTACT 2

/* As in etcd's Raft, a change takes effect when its entry is committed. */
#define STABLE 0
#define PROPOSED 1
#define JOINT 2

typedef VoterSet {
  unsigned members : 4;
  unsigned voting : 4;      /* the members that still have the ID that the set names */
  unsigned issued : 4;      /* the members that have had that ID on their present disk */
  unsigned placeholders : 4 /* the members whose ID no process has ever had */
};
typedef Log {
  VoterSet current, next;   /* next is empty while the phase is STABLE */
  unsigned commands : 2;
  unsigned last_term : 3;
  unsigned length : 4;
  unsigned phase : 2;
  unsigned cluster : 3;     /* 0 for no log */
  unsigned group : 1;
  unsigned awaited : 4;
  unsigned examined_term : 3, examined_length : 4;
  unsigned earlier_members : 4; /* those of a set of the previous cluster, until this one is established */
  unsigned is_established : 1
};

#define BACKUP PROCESS_COUNT
Log log[PROCESS_COUNT + 1];
byte term[PROCESS_COUNT + 1], disk[PROCESS_COUNT + 1];
byte cluster[PROCESS_COUNT];          /* the one that the present ID has joined, or 0 while the process is idle */
bool is_leader[PROCESS_COUNT];
/* The voters of each set that have stored the leader's whole log. They count even if the ID has ended since. */
byte current_acknowledgements[PROCESS_COUNT], next_acknowledgements[PROCESS_COUNT];
byte custody[PROCESS_COUNT];          /* the member that has retired in favor of the present ID */
byte backup_owner = PROCESS_COUNT;    /* Until a late snapshot, each first member has one of the initial state. */
byte stale, undetected;               /* the disks that have yet to catch up, and those among them that are not known as lost */
byte confirmed, confirmed_group;
byte fault_count, change_count, command_count, founding_count, retirement_count;
hidden byte k, participant, argument, lost, unverified, intact, present, reliable_count, is_awaiting, is_refused;

#define OWNS_LOG(i) (cluster[i] != 0 && cluster[i] == log[i].cluster)
#define IS_NOT_BEHIND(a, b) (log[a].last_term > log[b].last_term || log[a].last_term == log[b].last_term && log[a].length >= log[b].length)
#ifdef WITHOUT_JOINT_QUORUM
#define NEEDS_CURRENT(i) (log[i].phase == STABLE)
#define NEEDS_NEXT(i) (log[i].phase != STABLE)
#else
#define NEEDS_CURRENT(i) true
#define NEEDS_NEXT(i) (log[i].phase == JOINT)
#endif
#define LIST_VOTERS(i) (log[i].current.voting | (NEEDS_NEXT(i) -> log[i].next.voting : 0))
#define IS_VOTER_OF(j, i) (HAS(LIST_VOTERS(i), j) && (cluster[j] == 0 || cluster[j] == cluster[i]))
#define ARE_QUORUMS(i, a, b) ((!NEEDS_CURRENT(i) || COUNT(a) >= 2) && (!NEEDS_NEXT(i) || COUNT(b) >= 2))
#define IS_QUORUM(i, mask) ARE_QUORUMS(i, (mask) & log[i].current.voting, (mask) & log[i].next.voting)
#define LAST (PROCESS_COUNT - 1)
#define FOR_ALL(mask, CHECK) ((!HAS(mask, 0) || CHECK(0)) && (!HAS(mask, 1) || CHECK(1)) && (!HAS(mask, 2) || CHECK(2)) && (!HAS(mask, 3) || CHECK(LAST)))

inline set_voters(set, new_members, new_voting, new_issued, new_placeholders) {
  set.members = new_members; set.voting = new_voting; set.issued = new_issued; set.placeholders = new_placeholders
}
inline copy_voters(source_set, target_set) { set_voters(target_set, source_set.members, source_set.voting, source_set.issued, source_set.placeholders) }
inline copy_log(source, target) {
  copy_voters(log[source].current, log[target].current); copy_voters(log[source].next, log[target].next);
  log[target].commands = log[source].commands; log[target].last_term = log[source].last_term; log[target].length = log[source].length;
  log[target].phase = log[source].phase; log[target].cluster = log[source].cluster; log[target].group = log[source].group;
  log[target].awaited = log[source].awaited; log[target].earlier_members = log[source].earlier_members;
  log[target].examined_term = log[source].examined_term; log[target].examined_length = log[source].examined_length;
  log[target].is_established = log[source].is_established
}
inline set_examined(examiner, new_term, new_length) { log[examiner].examined_term = new_term; log[examiner].examined_length = new_length }
inline clear_log(index) {
  set_voters(log[index].current, 0, 0, 0, 0); set_voters(log[index].next, 0, 0, 0, 0);
  log[index].commands = 0; log[index].last_term = 0; log[index].length = 0; log[index].phase = STABLE; log[index].cluster = 0; log[index].group = 0;
  log[index].awaited = 0; set_examined(index, 0, 0); log[index].earlier_members = 0; log[index].is_established = false
}
inline step_down(former_leader) { is_leader[former_leader] = false; current_acknowledgements[former_leader] = 0; next_acknowledgements[former_leader] = 0 }
inline acknowledge(receiver, sender) {
  current_acknowledgements[receiver] = current_acknowledgements[receiver] | BIT(sender) & log[receiver].current.voting;
  next_acknowledgements[receiver] = next_acknowledgements[receiver] | (NEEDS_NEXT(receiver) -> BIT(sender) & log[receiver].next.voting : 0)
}
inline append_entry(leader) {
  log[leader].length = log[leader].length + 1; log[leader].last_term = term[leader];
  step_down(leader); is_leader[leader] = true; acknowledge(leader, leader)
}
/* A disk vouches for its log only once that is more advanced than every log of an earlier cluster. */
inline update_disk_state(owner) {
#ifdef INTACT_BEFORE_COMMIT
  disk[owner] = INTACT
#else
  disk[owner] = (log[owner].is_established || disk[owner] == INTACT -> INTACT : UNVERIFIED)
#endif
}
inline become_idle(voter) {
  cluster[voter] = 0; step_down(voter);
#ifndef CUSTODY_OUTLASTS_ID
  custody[voter] = 0;
#endif
  for (k : 0 .. BACKUP) { log[k].current.voting = log[k].current.voting & ~BIT(voter); log[k].next.voting = log[k].next.voting & ~BIT(voter) };
  skip /* A d_step must not end with a loop. */
}
inline lose_disk(victim) {
  become_idle(victim); disk[victim] = LOST; stale = stale | BIT(victim); undetected = undetected & ~BIT(victim);
  for (k : 0 .. BACKUP) { log[k].current.issued = log[k].current.issued & ~BIT(victim); log[k].next.issued = log[k].next.issued & ~BIT(victim) };
  skip /* A d_step must not end with a loop. */
}

/* countEvidence and planFounding, for one set of voters. */
inline check_evidence(set_members, set_issued, set_placeholders) {
  present = participants & set_members; lost = 0; unverified = 0;
#ifdef TRUSTS_PLACEHOLDERS
  intact = set_placeholders;
#else
  intact = 0;
#endif
  for (k : 0 .. LAST) {
    if
    :: HAS(present & ~intact, k) ->
       if
       :: disk[k] == INTACT && log[k].group == log[i].group -> intact = intact | BIT(k)
       :: disk[k] == UNVERIFIED && log[k].group == log[i].group || disk[k] == LOST && HAS(set_issued, k) -> unverified = unverified | BIT(k)
       :: else -> lost = lost | BIT(k)
       fi
    :: else
    fi
  };
  reliable_count = COUNT(intact) + COUNT(unverified);
#ifndef TRUSTS_UNVERIFIED
  reliable_count = reliable_count - (lost == 0 && unverified != 0 && present != set_members);
#endif
#ifdef TRUSTS_LOST
  reliable_count = reliable_count + COUNT(lost);
#endif
  if
  :: set_members == 0 || COUNT(present) >= 2 && reliable_count >= 2
  :: COUNT(present) >= 2 && reliable_count < 2 && lost == 0 -> is_awaiting = true
  :: else -> is_refused = true
  fi
}
/* The participants leave their clusters at once. They could do so sooner, which only prevents other steps. */
inline found_cluster(new_cluster_members) {
  founding_count++;
  for (participant : 0 .. LAST) { if :: HAS(participants, participant) -> become_idle(participant) :: else fi };
  for (k : 0 .. LAST) { term[i] = (HAS(participants, k) && term[k] > term[i] -> term[k] : term[i]) };
  present = new_cluster_members;
  set_voters(log[i].current, present, present & participants, present & participants, present & ~participants);
  set_voters(log[i].next, 0, 0, 0, 0);
  log[i].phase = STABLE; log[i].is_established = false; log[i].cluster = 1 + founding_count; cluster[i] = log[i].cluster;
  update_disk_state(i)
}

#define LIST_MEMBERS(i) (log[i].current.members | log[i].next.members | log[i].earlier_members)
#define GRANTS_VOTE(j) (j == i || IS_VOTER_OF(j, i) && term[j] <= term[i] && (!OWNS_LOG(j) || IS_NOT_BEHIND(i, j)))
#define FOLLOWS(j) (j == i || IS_VOTER_OF(j, i) && cluster[j] == cluster[i] && term[j] == term[i])
#define CAN_PARTICIPATE(j) (log[j].group <= log[i].group && (log[j].group < log[i].group || IS_NOT_BEHIND(i, j)))
#define IS_UNEXAMINED(a, b) (log[a].last_term > log[b].examined_term || log[a].last_term == log[b].examined_term && log[a].length > log[b].examined_length)
#define IS_SETTLED(i) (is_leader[i] && log[i].is_established && log[i].phase == STABLE)
#define IS_COMMITTED(i) (is_leader[i] && ARE_QUORUMS(i, current_acknowledgements[i], next_acknowledgements[i]))

/* The steps of process i that involve the processes of participants, which include i. */
proctype run_set(byte i; byte participants) {
  do
  /* An election. */
  :: d_step { OWNS_LOG(i) && HAS(LIST_VOTERS(i), i) && term[i] < MAX_TERM && IS_QUORUM(i, participants) && FOR_ALL(participants, GRANTS_VOTE) ->
       term[i]++;
       for (k : 0 .. LAST) { if :: HAS(participants, k) -> cluster[k] = cluster[i]; term[k] = term[i]; step_down(k) :: else fi };
       append_entry(i) }
  /* The confirmation of a switch. */
  :: d_step { IS_COMMITTED(i) && IS_QUORUM(i, participants) && FOR_ALL(participants, FOLLOWS) ->
       assert(log[i].group >= confirmed_group);
       assert(log[i].group > confirmed_group || IS_SUBSET(confirmed, log[i].commands) || log[i].awaited != 0) }
  :: d_step { log[i].cluster != 0 && founding_count < MAX_FOUNDINGS && IS_SUBSET(participants, (LIST_MEMBERS(i) & ~log[i].awaited) | BIT(i)) && FOR_ALL(participants, CAN_PARTICIPATE) ->
       is_awaiting = false; is_refused = false;
       argument = (log[i].is_established -> log[i].current.placeholders : 0);
       check_evidence(log[i].current.members, log[i].current.issued, argument);
       check_evidence(log[i].next.members, log[i].next.issued, log[i].next.placeholders);
       check_evidence(log[i].earlier_members, 0, 0);
       if :: custody[i] != 0 && log[i].phase == STABLE -> is_awaiting = false; is_refused = false :: else fi;
       if
       :: !is_refused ->
#ifndef AWAITS_NOBODY
          if :: is_awaiting && log[i].awaited == 0 -> set_examined(i, log[i].last_term, log[i].length) :: else fi;
          log[i].awaited = log[i].awaited | (is_awaiting -> LIST_MEMBERS(i) & ~participants : 0);
#endif
          log[i].earlier_members = (log[i].phase != STABLE || log[i].earlier_members == 0 -> log[i].current.members : log[i].earlier_members);
          argument = (log[i].phase == STABLE -> log[i].current.members : log[i].next.members); found_cluster(argument)
       :: else
       fi }
  /* An operator recovers a group in which most disks are lost, from the most advanced log. Other commands are discarded. */
  :: d_step { participants == ALL && confirmed_group == 0 && log[i].group == 0 && founding_count < MAX_FOUNDINGS && COUNT(stale & FIRST_MEMBERS) >= 2 &&
       FOR_ALL(participants, CAN_PARTICIPATE) ->
       log[i].group = 1; log[i].awaited = 0; log[i].earlier_members = 0; found_cluster(FIRST_MEMBERS) }
  od
}

/* The steps of leader i that involve process j. */
proctype run_pair(byte i; byte j) {
  do
  :: d_step { is_leader[i] && IS_VOTER_OF(j, i) && (cluster[j] == 0 || term[j] <= term[i]) ->
#ifndef ACKNOWLEDGES_BEFORE_SYNC
       copy_log(i, j);
#endif
       custody[j] = (log[i].phase == STABLE && (custody[j] & log[i].current.voting) == 0 -> custody[j] : 0);
       cluster[j] = cluster[i]; term[j] = (term[j] > term[i] -> term[j] : term[i]); step_down(j); update_disk_state(j);
       if :: term[j] == term[i] -> acknowledge(i, j) :: else fi }
  /* A change of members admits the ID of j, in place of its earlier one or of another member. */
  :: d_step { IS_SETTLED(i) && change_count < MAX_CHANGES && !HAS(log[i].current.voting | log[i].awaited, j) ->
       change_count++; become_idle(j); custody[i] = 0;
       present = (HAS(log[i].current.members, j) -> log[i].current.members : (j == 3 -> SECOND_MEMBERS : FIRST_MEMBERS));
       set_voters(log[i].next, present, log[i].current.voting & present | BIT(j), log[i].current.issued & present | BIT(j), log[i].current.placeholders & present & ~BIT(j));
       log[i].phase = PROPOSED; append_entry(i) }
  /* At a clean stop, j retires in favor of i: its leader, or a follower with its whole log. It ignores whether the third is absent. */
  :: d_step { retirement_count < MAX_RETIREMENTS && OWNS_LOG(i) && OWNS_LOG(j) && FOLLOWS(j) && log[j].is_established && log[j].phase == STABLE && log[j].awaited == 0 &&
#ifndef RETIRES_TO_ANY_FOLLOWER
       (is_leader[i] || is_leader[j] && HAS(current_acknowledgements[j], i)) &&
#endif
       HAS(log[j].current.voting, i) ->
       retirement_count++; become_idle(j); custody[i] = BIT(j);
#ifndef RETIRES_AS_INTACT
       disk[j] = UNVERIFIED
#endif
     }
  /* An awaited member returns, with any command that the log lacks. */
  :: d_step { IS_SETTLED(i) && HAS(log[i].awaited, j) &&
#ifndef IGNORES_RETURNED_TERM
       (!IS_UNEXAMINED(j, i) || log[j].last_term < log[i].last_term) &&
#endif
       (IS_SUBSET(log[j].commands, log[i].commands) || IS_SUBSET(log[i].commands, log[j].commands)) ->
       become_idle(j); log[i].commands = log[i].commands | log[j].commands; log[i].awaited = log[i].awaited & ~BIT(j);
#ifndef IGNORES_RETURNED_MEMBERS
       if
       :: IS_UNEXAMINED(j, i) ->
          log[i].awaited = log[i].awaited | LIST_MEMBERS(j) & ~log[i].current.members & ~BIT(j); set_examined(i, log[j].last_term, log[j].length)
       :: else
       fi;
#endif
       if :: log[i].awaited == 0 -> set_examined(i, 0, 0) :: else fi;
       append_entry(i) }
  od
}

proctype run_process(byte i) {
  do
  :: d_step { is_leader[i] && log[i].is_established && log[i].awaited == 0 && command_count < MAX_COMMANDS ->
       log[i].commands = log[i].commands | BIT(command_count); command_count++; append_entry(i) }
  :: d_step { IS_COMMITTED(i) ->
       if
       :: log[i].group > confirmed_group -> confirmed = log[i].commands; confirmed_group = log[i].group
       :: log[i].group == confirmed_group && log[i].awaited == 0 -> /* A deposed leader may confirm a prefix. */
          assert(IS_SUBSET(confirmed, log[i].commands) || IS_SUBSET(log[i].commands, confirmed)); confirmed = confirmed | log[i].commands
       :: else
       fi;
       log[i].is_established = true; log[i].earlier_members = 0; update_disk_state(i);
       if
       :: log[i].phase == PROPOSED -> log[i].phase = JOINT; append_entry(i)
       :: log[i].phase == JOINT ->
          copy_voters(log[i].next, log[i].current); set_voters(log[i].next, 0, 0, 0, 0); log[i].phase = STABLE;
          current_acknowledgements[i] = next_acknowledgements[i]; next_acknowledgements[i] = 0;
          if :: !HAS(log[i].current.voting, i) -> become_idle(i) :: else fi
       :: else
       fi }
  /* A disk has caught up. */
  :: d_step { HAS(stale, i) && OWNS_LOG(i) && disk[i] == INTACT && log[i].awaited == 0 && IS_SUBSET(confirmed, log[i].commands) ->
       stale = stale & ~BIT(i); undetected = undetected & ~BIT(i) }
  /* A reboot. */
  :: d_step { fault_count < MAX_FAULTS && disk[i] == INTACT -> fault_count++; become_idle(i); disk[i] = UNVERIFIED }
  :: d_step { fault_count < MAX_FAULTS && (undetected & ~BIT(i)) == 0 -> fault_count++; lose_disk(i); clear_log(i); term[i] = 0 }
  /* A snapshot of the block device, and its restore, which looks like a reboot. */
#ifdef HAS_LATE_SNAPSHOTS
  :: d_step { fault_count < MAX_FAULTS && backup_owner == PROCESS_COUNT && disk[i] != LOST -> backup_owner = i; copy_log(i, BACKUP); term[BACKUP] = term[i] }
#endif
  :: d_step { fault_count < MAX_FAULTS && (backup_owner == i || backup_owner == PROCESS_COUNT && i < 3) && (stale & ~BIT(i)) == 0 ->
       fault_count++; copy_log(BACKUP, i); term[i] = term[BACKUP]; stale = stale | BIT(i); undetected = undetected | BIT(i);
#ifdef VOTES_AFTER_RESTORE
       step_down(i)
#else
       become_idle(i); disk[i] = UNVERIFIED
#endif
     }
  od
}

init {
  byte i, j;
  atomic {
    for (i : 0 .. 2) {
      set_voters(log[i].current, FIRST_MEMBERS, FIRST_MEMBERS, FIRST_MEMBERS, 0);
      log[i].cluster = 1; log[i].is_established = true; cluster[i] = 1; disk[i] = INTACT
    };
#ifdef HAS_PLACEHOLDER /* The third member was absent when the cluster was founded. */
    for (i : 0 .. 2) { set_voters(log[i].current, FIRST_MEMBERS, 3, 3, 4) };
    cluster[2] = 0;
#endif
    copy_log(0, BACKUP);
    for (i : 0 .. 2) { term[i] = 1 };
    append_entry(0);
    for (i : 0 .. LAST) {
      run run_process(i);
      for (j : 0 .. LAST) { if :: j != i -> run run_pair(i, j) :: else fi };
      for (j : 0 .. ALL) { if :: HAS(j, i) && COUNT(j) >= 2 -> run run_set(i, j) :: else fi }
    }
  }
}
