/*
 * The ledger protocol: one single-decree Paxos instance per decision, with incarnations and all-member ballots.
 * check.py sets the parameters and runs the search. README.md justifies each abstraction.
 *
 * - Ballots have the indexes 1..BALLOTS and start in any order. Index 0 means "none".
 * - With DECISIONS, "round 1" is an intermediate decision and "round 2" is the entry of the same round.
 * - A new entry is identified by the index of the ballot that created it. Entry 0 is the genesis.
 * - Incarnations are unique, so a bit "names this disk's incarnation" replaces the random ID.
 * - A prepare or accept request stays deliverable: any peer may handle it at any later time, or never.
 * - RULE(name) is true unless REMOVED_RULE is that name.
 */

mtype = {
    NONE,
    PROMISE_ONLY_HIGHER, ACCEPT_RESPECTS_PROMISE, ACCEPT_RAISES_PROMISE, PHASE1_MAJORITY, REPROPOSE_ACCEPTED,
    REPROPOSE_HIGHEST, CERTIFICATE_MAJORITY, CERTIFICATE_ONE_BALLOT,
    DURABLE_PROMISE, DURABLE_VOTE, MODEL_BEFORE_VOTE, ONE_ENTRY_PER_BALLOT, NEW_BALLOT_AFTER_RESTART,
    INCARNATION_IN_BALLOT, OWN_PROMISE_FIRST, FRESH_INCARNATION, COPY_KEEPS_PROMISE, COPY_KEEPS_VOTE,
    TRUSTED_PROMISES_ONLY, NAMED_INCARNATION, EVERY_MEMBER_PROMISES, UNTRUSTED_EXACT_BALLOT,
    UNTRUSTED_OWN_PROMISE, UNTRUSTED_PROPOSES_ALL_MEMBER, MINORITY_LOSES_STATE, REFUSE_MAJORITY_WIPED,
    COPY_IS_DETECTED, REPLACED_DISK_NEEDS_TRUSTED_HALF, ORIGINALS_ARE_NO_HALF,
    COPY_KEEPS_WIPED_FLAG, NAMED_MEMBER_NEEDS_CONFIRMATION, CONFIRMED_DISK_HAS_NO_CLONE,
    SKIP_LEAVES_HALF, SKIP_NEEDS_MAJORITY, LOST_MODEL_IS_LOST_STATE,
    COMMIT_BEFORE_NEXT_ROUND, MEMBERS_FROM_PARENT, MEMBERS_APPLY_NEXT_ROUND, INCARNATION_APPLIES_NEXT_ROUND,
    NEXT_MEMBERS_STORE_MODEL, PHASE1_PER_DECISION, NEXT_PROMISE_CLOSES_INSTANCE,
    FIRST_VOTE_NEEDS_MODEL, NEW_MODEL_NEEDS_STORAGE,
    AHEAD_MARKER_DISTRUSTS, MISSING_MARKER_DISTRUSTS, MARKER_COVERS_PROMISE, MARKER_COVERS_VOTE, CONFIRM_ONLY_CURRENT_DISK,
    MARKER_SPANS_INCARNATIONS, MARKER_NEVER_DECREASES,
    REBOOT_QUORUM_SIZE, REBOOT_QUORUM_IS_MAJORITY, REPLACED_PROMISE_IS_ABSENT,
    REPLACED_VOTE_IS_ABSENT, ROLLBACK_LIMIT_FROM_PARENT, ROLLBACK_LIMIT_OF_OWN_ROUND,
    WITNESS_COVERS_PROMISE, WITNESS_COVERS_VOTE, WITNESS_COMPARE_AND_SET, AHEAD_WITNESS_IS_LOST_STATE,
    RELEASE_AFTER_COMMIT, ONE_LIST_PER_ROUND, SEEDS_PER_ROUND
}
#define RULE(name) (REMOVED_RULE != name)

#define HAS_ROLLBACK_LIMIT (MAX_ROLLBACKS >= 0)
#define CHANGES_ROLLBACK_LIMIT (NEXT_MAX_ROLLBACKS >= 0)
#define REPORTS_NAMES (CLONES || HAS_ROLLBACK_LIMIT)
#define BALLOTS (ROUND1_BALLOTS + ROUND2_BALLOTS)
#if ROUND2_BALLOTS
#define ROUNDS 2
#else
#define ROUNDS 1
#endif

/* Fields named *_ballots, *_entries and *_rounds are bit sets. Arrays over rounds are indexed from 0. */
#define HAS(set, index) (((set) >> (index)) & 1)
#define ADD(set, index) set = set | (1 << (index))
#define REMOVE(set, index) set = set & ~(1 << (index))

typedef Disk {
    byte promised[ROUNDS];
    byte accepted[ROUNDS];
    byte own_promise_rounds;   /* promised[round] was written by this incarnation, not inherited */
    byte recording_entries;    /* entries that record this incarnation */
    byte naming_ballots;       /* all-member ballots that name this incarnation and await its promise */
    byte started_ballots;      /* started by this incarnation; only with BALLOT_REUSE */
    byte is_replaced;          /* known to be empty, rolled back or a copy; only with WIPES or BACKUPS */
#if VOTE_WITNESS
    byte is_stale;
#endif
    byte is_confirmed;         /* only with CLONES */
    byte all_member_ballots    /* those that it promised and that first named a peer; only with REPORTS_NAMES */
}

/* Every reference to a peer is inside its own record, so sorting the records preserves the state's meaning. */
typedef Peer {
    Disk disk;
#if CLONES || VOTE_WITNESS
    Disk other_disk;           /* the second directory of a peer whose original survived a copy */
#endif
#if ROLLBACKS
    Disk snapshot;             /* initially the disk of a founder that has not voted */
    byte is_marker_ahead;      /* volatile: the marker names a later write than the snapshot's last */
    byte is_marker_renewed;    /* volatile: it names another incarnation; only with BACKUPS */
#endif
#if UNMASKING
    byte released_lists;       /* history; only without RELEASE_AFTER_COMMIT */
#endif
#if HAS_ROLLBACK_LIMIT
    byte ignored_ballots;      /* reboot ballots in which a replaced disk sent the accept response */
#endif
    byte is_cloned;
    byte named_ballots;        /* all-member ballots that name an untrusted incarnation; only with REPORTS_NAMES */
    byte confirmed_ballots;    /* the counted promise came from a confirmed disk; only with CLONES */
    byte proposing_ballots;    /* volatile */
    byte is_next_member;       /* listed by an entry that changes the members */
    byte listing_entries;      /* entries that list this peer as a member of the following round */
    byte counted_ballots;      /* the proposer counts a promise from this peer */
    byte discounted_ballots;   /* that promise came from an untrusted disk, or its vote was skipped */
    byte promised_ballots;     /* history: promises stored; only without PRUNE */
    byte vote_ballots;         /* history: accept responses sent */
    byte stored_entries;       /* history: models stored durably */
    byte started_ballots;      /* history: started by any incarnation; only with BALLOT_REUSE */
    byte lost_rounds           /* history: rounds in which this peer lost a promise, a vote or its model */
}

typedef Ballot {
    byte rank;                 /* position in the ballot order; 0 until it starts */
    byte parent;               /* the entry of the previous round */
    byte is_all_member;
    byte in_phase1;
    byte is_incomplete;        /* an all-member ballot that accepts replaced disks and skipped votes */
    byte reported_ballots;     /* all-member ballots in the counted promises; only with REPORTS_NAMES */
#if RETENTION
    byte changes_retention;    /* of the entry that this ballot created */
    byte keeps_model;          /* that entry has neither updates nor a revert */
#endif
#if HAS_ROLLBACK_LIMIT
    byte is_reboot;            /* an all-member ballot that ends phase 1 with the quorum of `max_rollback_count` */
    byte changes_limit;        /* the entry that this ballot created sets NEXT_MAX_ROLLBACKS */
#endif
    byte highest;              /* highest accepted ballot in the counted promises */
    byte entry                 /* 0 until the accept request is sent */
}

Peer peer[PEERS];
Ballot ballot[BALLOTS + 1];
byte committed[ROUNDS];
bool initialized, agreement_violated, durability_violated, witness_reached;
byte i, j, swapped;            /* scratch variables, 0 between steps */

/* One process per (peer, ballot) pair enumerates the steps. The processes have no state of their own. */
#define p (_pid / BALLOTS)
#define b (_pid % BALLOTS + 1)
#define r (b > ROUND1_BALLOTS)
#define self peer[p]
#define this ballot[b]
#define ROUND1_BALLOT_SET ((2 << ROUND1_BALLOTS) - 1)
#define ROUND_BALLOT_SET (r == 0 -> ROUND1_BALLOT_SET : ~ROUND1_BALLOT_SET)
#define RANK(index) ballot[index].rank

#if PEERS == 2
#define COUNT(test) (test(0) + test(1))
#elif PEERS == 3
#define COUNT(test) (test(0) + test(1) + test(2))
#elif PEERS == 4
#define COUNT(test) (test(0) + test(1) + test(2) + test(3))
#elif PEERS == 5
#define COUNT(test) (test(0) + test(1) + test(2) + test(3) + test(4))
#endif
#define IS_MAJORITY(test, population) (2 * COUNT(test) > COUNT(population))

/* The entry on which the peer bases a ballot of round r, and the entries that define the voters of ballot b. */
#define KNOWN_PARENT (r == 0 -> 0 : \
    (RULE(COMMIT_BEFORE_NEXT_ROUND) -> committed[0] : ballot[self.disk.accepted[0]].entry))
#define KNOWN_VOTER_ENTRY (RULE(MEMBERS_FROM_PARENT) -> KNOWN_PARENT : 0)
#define PHASE1_ENTRY (RULE(MEMBERS_FROM_PARENT) -> this.parent : 0)
#define PHASE2_ENTRY (RULE(MEMBERS_APPLY_NEXT_ROUND) -> PHASE1_ENTRY : this.entry)

#define IS_MEMBER(q) HAS(peer[q].listing_entries, this.parent)
#define IS_NEXT_MEMBER(q) HAS(peer[q].listing_entries, this.entry)
#define IS_PHASE1_VOTER(q) HAS(peer[q].listing_entries, PHASE1_ENTRY)
#define IS_PHASE2_VOTER(q) HAS(peer[q].listing_entries, PHASE2_ENTRY)
#define IS_TRUSTED HAS(self.disk.recording_entries, PHASE1_ENTRY)
#define HAS_PROMISED(q) HAS(peer[q].counted_ballots, b)
#define IS_DISCOUNTED(q) HAS(peer[q].discounted_ballots, b)
#define MAY_BE_ORIGINAL(q) ((peer[q].named_ballots & this.reported_ballots) && !HAS(peer[q].confirmed_ballots, b))
#define IS_COUNTED(q) (HAS_PROMISED(q) && !(MAY_BE_ORIGINAL(q) && RULE(NAMED_MEMBER_NEEDS_CONFIRMATION)))
#define IS_INTACT(q) (IS_COUNTED(q) && !IS_DISCOUNTED(q))
#define HAS_VOTED(q) (IS_PHASE2_VOTER(q) && (HAS(peer[q].vote_ballots, b) || \
    !RULE(CERTIFICATE_ONE_BALLOT) && HAS(peer[q].stored_entries, this.entry)))

/* `max_rollback_count` after an entry, and the quorum max(m, n - m + min(r, m - 1) + 1) of a reboot ballot. */
#if HAS_ROLLBACK_LIMIT
#define ROLLBACK_LIMIT(index) (ballot[index].changes_limit -> NEXT_MAX_ROLLBACKS : MAX_ROLLBACKS)
#define BALLOT_LIMIT ROLLBACK_LIMIT((RULE(ROLLBACK_LIMIT_FROM_PARENT) -> this.parent : 0))
#define IS_REBOOT_QUORUM(test) (COUNT(test) == COUNT(IS_MEMBER) || \
    COUNT(test) + !RULE(REBOOT_QUORUM_SIZE) > (COUNT(IS_MEMBER) - 1) / 2 + BALLOT_LIMIT && \
    (IS_MAJORITY(test, IS_MEMBER) || !RULE(REBOOT_QUORUM_IS_MAJORITY)))
#define IS_REBOOT_BALLOT this.is_reboot
#else
#define IS_REBOOT_QUORUM(test) false
#define IS_REBOOT_BALLOT false
#endif

/* A model is identified by the entry that produced it. A full disk votes for a change of `retention` without it. */
#if RETENTION
#define PARENT_MODEL (ballot[this.parent].keeps_model -> 0 : this.parent)
#define MODEL (ballot[this.entry].keeps_model -> PARENT_MODEL : this.entry)
#define NEEDS_STORED_MODEL (!ballot[this.entry].changes_retention || r == 0 && RULE(FIRST_VOTE_NEEDS_MODEL) || \
    !ballot[this.entry].keeps_model && RULE(NEW_MODEL_NEEDS_STORAGE))
#else
#define MODEL this.entry
#define NEEDS_STORED_MODEL true
#endif
#define MEMBER_STORED(q) (IS_MEMBER(q) && HAS(peer[q].stored_entries, MODEL))
#define NEXT_MEMBER_STORED(q) (IS_NEXT_MEMBER(q) && HAS(peer[q].stored_entries, MODEL))
#define IS_CANDIDATE(q) peer[q].is_next_member
#define CANDIDATE_STORED(q) (IS_CANDIDATE(q) && HAS(peer[q].stored_entries, b))

/* Symmetry reduction. A replay prints each exchange, so that check.py can show stable peer numbers. */
c_code {
    static void sort_peers(int is_replay) {
        for (int next = 1; next < sizeof now.peer / sizeof now.peer[0]; next++) {
            for (int k = next; k > 0 && memcmp(&now.peer[k - 1], &now.peer[k], sizeof now.peer[k]) > 0; k--) {
                struct Peer moved = now.peer[k];
                now.peer[k] = now.peer[k - 1];
                now.peer[k - 1] = moved;
                if (is_replay) printf("exchange: %d\n", k);
            }
        }
    }
}
#define STEP(guard, action) \
    d_step { initialized && (guard) -> action; i = 0; j = 0; swapped = 0; c_code { sort_peers(readtrail); } }

#include "consensus.pml"
#include "faults.pml"
#if VOTE_WITNESS
#include "vote_witness.pml"
#endif
#if UNMASKING
#include "unmasking.pml"
#endif

active [PEERS * BALLOTS] proctype TakeSteps() {
end:
    do
    :: STEP(CAN_START(false, b), start_ballot(false, b))
    :: STEP(CAN_START(true, b), start_ballot(true, b))
    :: STEP(MAY_BE_INCOMPLETE && CAN_START(true, b), start_ballot(true, b); this.is_incomplete = true)
    :: STEP(CAN_REPORT_VOTE, send_promise(false))
    :: STEP(CAN_PROPOSE && !(FORCED_CHANGE && IS_PREPARING_CHANGE), propose_entry(false))
    :: STEP(CAN_ACCEPT, accept_entry())
    :: STEP(b == 1 && CAN_RESTART, crash_peer())
#if HAS_ROLLBACK_LIMIT
    :: STEP(CAN_START(true, b), start_ballot(true, b); this.is_reboot = true)
#endif
#if CHANGES_ROLLBACK_LIMIT
    :: STEP(!FORCED_CHANGE && IS_PREPARING_CHANGE && CAN_PROPOSE, this.changes_limit = true; propose_entry(false))
    :: STEP(NEXT_MEMBERS && CAN_PROPOSE_CHANGE, this.changes_limit = true; propose_entry(true))
#endif
#if VOTE_WITNESS
    :: STEP(b == 1, take_image())
    :: STEP(b == 1 && CAN_RESTART, resume_image())
    :: STEP(b == 1 && self.disk.is_stale, start_stale_disk())
#endif
#if SKIPS
    :: STEP(CAN_SKIP_VOTE, send_promise(true))
#endif
#if BALLOT_REUSE
    :: STEP(CAN_REUSE_RANK && CAN_START(false, RANK(b - 1)), start_ballot(false, RANK(b - 1)))
    :: STEP(CAN_REUSE_RANK && CAN_START(true, RANK(b - 1)), start_ballot(true, RANK(b - 1)))
#endif
#if DECISIONS
    :: STEP(CAN_SKIP_PHASE1, propose_entry(false))
#endif
#if NEXT_MEMBERS
    :: STEP(CAN_STORE_NEXT_MODEL, store_next_model())
    :: STEP(!(FORCED_CHANGE && CHANGES_ROLLBACK_LIMIT) && CAN_PROPOSE_CHANGE, propose_entry(true))
#endif
#if RETENTION
    :: STEP(CAN_PROPOSE && this.highest == 0, propose_retention(true))
    :: STEP(CAN_PROPOSE && this.highest == 0, propose_retention(false))
#endif
#if UNMASKING
    :: STEP(CAN_RELEASE, release_seeds())
#endif
#if COPIES
    :: STEP(b == 1 && CAN_REPLACE_DISK, copy_disk())
#endif
#if RESTORES
    :: STEP(CAN_RESTORE(0, 0), restore_disk(0, 0))
    :: STEP(CAN_RESTORE(b, b) && HAS(self.vote_ballots, b), restore_disk(b, b))
#endif
#if RESTORES && !PRUNE
    :: STEP(CAN_RESTORE(b, 0) && HAS(self.promised_ballots, b), restore_disk(b, 0))
    :: STEP(CAN_RESTORE(b, self.disk.accepted[r]) && HAS(self.promised_ballots, b),
            restore_disk(b, self.disk.accepted[r]))
#endif
#if WIPES
    :: STEP(b == 1 && CAN_RESTORE_BACKUP, wipe_disk())
#endif
#if BACKUPS && !ROLLBACKS
    :: STEP(b == 1 && CAN_RESTORE_BACKUP, restore_backup(0))
    :: STEP(HAS(self.vote_ballots, b) && CAN_RESTORE_BACKUP, restore_backup(b))
#endif
#if ROLLBACKS
    :: STEP(b == 1, take_snapshot())
    :: STEP(b == 1 && CAN_REPLACE_DISK && (BACKUPS || CAN_LOSE_STATE), roll_back_disk(false))
    :: STEP(b == 1 && CAN_REPLACE_DISK && CAN_LOSE_STATE, roll_back_disk(true))
    :: STEP(b == 1 && CAN_REPLACE_DISK, reboot_machine())
#endif
#if ROLLBACKS || CONFIRMATIONS
    :: STEP(b == 1 && CAN_CONFIRM, confirm_disk())
#endif
#if CLONES
    :: STEP(b == 1 && CAN_CLONE, clone_disk())
    :: STEP(b == 1 && CAN_SWITCH, switch_disks())
#endif
    od
}

/* The founders are the first MEMBERS peers. A change of members lists the last NEXT_MEMBERS peers. */
init {
    d_step {
        for (i : 0 .. PEERS - 1) {
            peer[i].listing_entries = (i < MEMBERS);
            peer[i].disk.recording_entries = (i < MEMBERS);
#if ROLLBACKS
            peer[i].snapshot.recording_entries = (i < MEMBERS);
#endif
#if VOTE_WITNESS
            peer[i].other_disk.recording_entries = (i < MEMBERS);
#endif
            peer[i].is_next_member = (i >= PEERS - NEXT_MEMBERS)
        }
        /* The initial model may be at one founder only. */
        peer[0].stored_entries = RETENTION;
        i = 0;
        initialized = true
    }
}
