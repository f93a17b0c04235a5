/* The steps of peer p in ballot b of round r, and the checked properties. */

/* A write reaches the disk and then the marker before it is revealed. */
#if ROLLBACKS
#define WRITE_MARKER(condition) self.is_marker_ahead = self.is_marker_ahead || (condition)
#else
#define WRITE_MARKER(condition) skip
#endif

/* The write also replaces the directory's token in the vote witness, which fails if another directory has done so. */
#if VOTE_WITNESS
#define ADVANCE_WITNESS(condition) self.other_disk.is_stale = self.other_disk.is_stale || (condition)
#define CAN_WRITE (!self.disk.is_stale || !RULE(WITNESS_COMPARE_AND_SET))
#else
#define ADVANCE_WITNESS(condition) skip
#define CAN_WRITE true
#endif

/* A disk holds one instance's promise and vote. The write of the next promise may be that of the decision itself. */
#if OVERWRITES
#define OVERWRITE_INSTANCE \
    if :: r == 1 -> self.disk.promised[0] = 0; self.disk.accepted[0] = 0 :: else fi
#define IS_INSTANCE_OPEN (r == 1 || self.disk.promised[1] == 0 || !RULE(NEXT_PROMISE_CLOSES_INSTANCE))
#else
#define OVERWRITE_INSTANCE skip
#define IS_INSTANCE_OPEN true
#endif

/* Proposer: start phase 1. An all-member ballot may start at any time, and names trusted incarnations too. */

#define CAN_START(all_member, new_rank) ( \
    CAN_WRITE && IS_INSTANCE_OPEN && this.rank == 0 && (r == 0 || KNOWN_PARENT != 0) && \
    HAS(self.listing_entries, KNOWN_VOTER_ENTRY) && \
    (new_rank > RANK(self.disk.promised[r]) || new_rank == RANK(self.disk.promised[r]) && MAY_RESUME) && \
    (all_member -> (COPIES || BACKUPS || VOTE_WITNESS || HAS_ROLLBACK_LIMIT) : \
        (HAS(self.disk.recording_entries, KNOWN_VOTER_ENTRY) || !RULE(UNTRUSTED_PROPOSES_ALL_MEMBER))))

/* Ballots b - 1 and b are equal only if number, proposer and incarnation are equal. */
#define CAN_REUSE_RANK (HAS(self.started_ballots, b - 1) && \
    (HAS(self.disk.started_ballots, b - 1) || !RULE(INCARNATION_IN_BALLOT)) && \
    (!HAS(self.proposing_ballots, b - 1) || !RULE(ONE_ENTRY_PER_BALLOT)))
#define MAY_RESUME (!RULE(NEW_BALLOT_AFTER_RESTART) || \
    !RULE(ONE_ENTRY_PER_BALLOT) && HAS(self.proposing_ballots, b - 1))

/* Only a higher ballot hears of an all-member ballot, and that matters only with clones or reboot ballots. */
#define IS_REPORTABLE (REPORTS_NAMES && b != ROUND1_BALLOTS && b != BALLOTS)
#define REPORTED_BALLOTS (self.disk.all_member_ballots & ROUND_BALLOT_SET)
#define IS_NEWLY_NAMED(q) (HAS(peer[q].named_ballots, b) && !(peer[q].named_ballots & REPORTED_BALLOTS))

inline store_promise() {
    self.disk.promised[r] = b;
    OVERWRITE_INSTANCE;
    WRITE_MARKER(RULE(MARKER_COVERS_PROMISE));
    ADVANCE_WITNESS(RULE(WITNESS_COVERS_PROMISE));
    self.promised_ballots = self.promised_ballots | ((PRUNE == 0) << b);
    if
    :: !IS_TRUSTED -> ADD(self.disk.own_promise_rounds, r)
    :: else
    fi;
    self.disk.all_member_ballots = self.disk.all_member_ballots | ((COUNT(IS_NEWLY_NAMED) > 0) << b)
}

inline start_ballot(all_member, new_rank) {
    this.rank = new_rank;
    this.parent = KNOWN_PARENT;
    this.is_all_member = all_member;
    this.in_phase1 = true;
    printf("step: peer %d starts ballot %d in round %d (rank %d, all-member %d)\n", p, b, r + 1, this.rank, all_member);
    ADD(self.proposing_ballots, b);
#if BALLOT_REUSE
    ADD(self.started_ballots, b);
    ADD(self.disk.started_ballots, b);
#endif
    for (i : 0 .. PEERS - 1) {
        if
        :: all_member && IS_MEMBER(i) && RULE(NAMED_INCARNATION) ->
            ADD(peer[i].disk.naming_ballots, b)
#if REPORTS_NAMES
            /* An untrusted incarnation is named explicitly, and the proposer may have learned either directory's. */
            ; swapped = !HAS(peer[i].disk.recording_entries, this.parent);
            peer[i].named_ballots = peer[i].named_ballots | ((IS_REPORTABLE && swapped) << b)
#endif
#if CLONES
            ; peer[i].other_disk.naming_ballots = peer[i].other_disk.naming_ballots | ((swapped && peer[i].is_cloned) << b)
#endif
        :: else
        fi
    }
    if
    :: RULE(OWN_PROMISE_FIRST) -> store_promise()
    :: else
    fi
}

/* Voter: promise. A repeated prepare is answered again. The proposer may use the promise at any later time. */

#define CAN_PROMISE ( \
    CAN_WRITE && IS_INSTANCE_OPEN && this.in_phase1 && IS_PHASE1_VOTER(p) && !HAS_PROMISED(p) && \
    (this.rank >= RANK(self.disk.promised[r]) || !RULE(PROMISE_ONLY_HIGHER)) && \
    (this.is_all_member -> \
        (HAS(self.disk.naming_ballots, b) || !RULE(NAMED_INCARNATION)) : \
        (IS_TRUSTED || !RULE(TRUSTED_PROMISES_ONLY))))

/*
 * The proposer skips a vote whose model it cannot obtain, which may be any vote. An all-member ballot that meets a
 * skipped vote or a replaced disk is incomplete, and then discounts every untrusted disk. It guesses at its start
 * whether it will be, so that the others need not remember their disks.
 */
#define MAY_BE_INCOMPLETE ((SKIPS || WIPES || BACKUPS || OUTDATED || VOTE_WITNESS) && !COMPLETE_BALLOTS)
#define IS_COMPLETE (this.is_all_member && !this.is_incomplete && !IS_REBOOT_BALLOT)
#define IS_REPLACED (self.disk.is_replaced && !IS_TRUSTED && RULE(REFUSE_MAJORITY_WIPED))
#define IS_DISK_DISCOUNTED (IS_REBOOT_BALLOT && IS_REPLACED && RULE(REPLACED_PROMISE_IS_ABSENT) || \
    this.is_incomplete && (RULE(REPLACED_DISK_NEEDS_TRUSTED_HALF) -> !IS_TRUSTED : IS_REPLACED))
#define IS_SKIP_DISCOUNTED (this.is_all_member -> RULE(LOST_MODEL_IS_LOST_STATE) : RULE(SKIP_LEAVES_HALF))
/* With more than half of the members discounted, the ballot can never finish phase 1. */
#define MAY_DISCOUNT (!PRUNE || !this.is_all_member || 2 * (COUNT(IS_DISCOUNTED) + 1) <= COUNT(IS_PHASE1_VOTER))
#define CAN_REPORT_VOTE (CAN_PROMISE && (IS_COMPLETE -> !IS_REPLACED : (!IS_DISK_DISCOUNTED || MAY_DISCOUNT)))
#define CAN_SKIP_VOTE (CAN_PROMISE && self.disk.accepted[r] != 0 && !IS_COMPLETE && \
    (!IS_SKIP_DISCOUNTED || MAY_DISCOUNT))

inline send_promise(is_skipped) {
    printf("step: peer %d promises ballot %d and reports accepted ballot %d (skipped %d)\n",
           p, b, self.disk.accepted[r], is_skipped);
    store_promise();
    ADD(self.counted_ballots, b);
    if
    :: !IS_COMPLETE ->
        this.reported_ballots = this.reported_ballots | REPORTED_BALLOTS;
        self.confirmed_ballots = self.confirmed_ballots | ((self.disk.is_confirmed && b > 1) << b)
    :: else
    fi;
    REMOVE(self.disk.naming_ballots, b);
    self.discounted_ballots = self.discounted_ballots |
        ((IS_DISK_DISCOUNTED || is_skipped && IS_SKIP_DISCOUNTED) << b);
    if
    :: !is_skipped && RANK(self.disk.accepted[r]) > RANK(this.highest) &&
       (RULE(REPROPOSE_HIGHEST) || this.highest == 0) ->
        this.highest = self.disk.accepted[r]
    :: else
    fi
}

/* Proposer: end phase 1 and send the accept request. */

#define HAS_ENOUGH_PROMISES (this.is_all_member && RULE(EVERY_MEMBER_PROMISES) -> \
    (COUNT(HAS_PROMISED) == COUNT(IS_PHASE1_VOTER)) : \
    (2 * COUNT(IS_COUNTED) + !RULE(SKIP_NEEDS_MAJORITY) + 2 * !RULE(PHASE1_MAJORITY) > COUNT(IS_PHASE1_VOTER)))
/* Half of the members, rounded up, intersect every majority. Disks that were only rebooted count if all others do. */
#define IS_PRESENT(q) (HAS_PROMISED(q) && !IS_DISCOUNTED(q))
#define HAS_PHASE1_QUORUM (IS_REBOOT_BALLOT -> IS_REBOOT_QUORUM(IS_PRESENT) : (HAS_ENOUGH_PROMISES && (IS_COMPLETE || \
    2 * (COUNT(IS_INTACT) + !RULE(PHASE1_MAJORITY)) >= COUNT(IS_PHASE1_VOTER))))
#define CAN_PROPOSE (this.in_phase1 && HAS(self.proposing_ballots, b) && HAS_PHASE1_QUORUM)

/* A leader keeps its ballot from one decision of a round to the next, but not the promises. */
#define CAN_SKIP_PHASE1 (!RULE(PHASE1_PER_DECISION) && r == 1 && this.in_phase1 && HAS(self.proposing_ballots, b))

#define IS_PREPARING_CHANGE (r == 0 && this.in_phase1 && this.highest == 0 && HAS_PHASE1_QUORUM)
#define CAN_STORE_NEXT_MODEL (IS_PREPARING_CHANGE && IS_CANDIDATE(p) && !CANDIDATE_STORED(p))
#define CAN_PROPOSE_CHANGE (IS_PREPARING_CHANGE && CAN_PROPOSE && \
    (IS_MAJORITY(CANDIDATE_STORED, IS_CANDIDATE) || !RULE(NEXT_MEMBERS_STORE_MODEL)))

inline store_next_model() {
    printf("step: peer %d stores the model of entry %d\n", p, b);
    ADD(self.stored_entries, b)
}

/* Clearing the fields that no later step reads merges equivalent states. */
inline end_phase1(index) {
    ballot[index].in_phase1 = false;
    ballot[index].highest = 0;
    ballot[index].is_incomplete = false;
    ballot[index].reported_ballots = 0;
    for (i : 0 .. PEERS - 1) {
        REMOVE(peer[i].counted_ballots, index);
        REMOVE(peer[i].discounted_ballots, index);
        REMOVE(peer[i].confirmed_ballots, index);
#if CLONES
        REMOVE(peer[i].other_disk.naming_ballots, index);
#endif
        REMOVE(peer[i].disk.naming_ballots, index)
    }
}

inline create_entry(changes_members) {
    this.entry = b;
    for (i : 0 .. PEERS - 1) {
        if
        :: (changes_members -> IS_CANDIDATE(i) : IS_MEMBER(i)) ->
            ADD(peer[i].listing_entries, b);
            peer[i].disk.recording_entries = peer[i].disk.recording_entries | ((r + 1 < ROUNDS) << b)
        :: else
        fi
    }
}

inline propose_entry(changes_members) {
    if
    :: this.highest != 0 && RULE(REPROPOSE_ACCEPTED) -> this.entry = ballot[this.highest].entry
    :: else -> create_entry(changes_members)
    fi;
    printf("step: peer %d proposes entry %d in ballot %d (new change of members %d)\n",
           p, this.entry, b, changes_members);
#if !BALLOT_REUSE
    REMOVE(self.proposing_ballots, b);
#endif
    end_phase1(b)
}

#if RETENTION
inline propose_retention(has_parent_model) {
    printf("step: entry %d changes the retention policy (keeps the model %d)\n", b, has_parent_model);
    this.changes_retention = true;
    this.keeps_model = has_parent_model;
    propose_entry(false)
}
#endif

/* Values for WITNESS: commits that must be reachable. Peer p casts the vote that completes the certificate. */

#define IS_TRUSTED_MEMBER(q) (IS_MEMBER(q) && HAS(peer[q].disk.recording_entries, this.parent))
#define IS_FOUNDER(q) HAS(peer[q].listing_entries, 0)
#define COMMIT_BY_JOINER (r == 1 && !IS_FOUNDER(p))
#define COMMIT_BY_RECORDED_INCARNATION (r == 1 && !this.is_all_member && HAS(self.lost_rounds, 0))
#define COMMIT_BY_ALL_MEMBER_BALLOT (this.is_all_member && COUNT(IS_TRUSTED_MEMBER) == 0)
#define COMMIT_BY_MEMBER_THAT_LOST_STATE (this.is_all_member && HAS(self.lost_rounds, r))
#define HAS_NO_PROMISE(q) (IS_MEMBER(q) && peer[q].disk.promised[r] == 0 && !HAS(peer[q].lost_rounds, r))
#define COMMIT_BY_REBOOT_BALLOT (IS_REBOOT_BALLOT && COUNT(IS_TRUSTED_MEMBER) == 0 && COUNT(HAS_NO_PROMISE) > 0)
#define COMMIT_BY_SUCCESSOR (this.entry != b)
#define COMMIT_BY_MEMBER_WITHOUT_MODEL (!MEMBER_STORED(p))
/* The leader of ballot 1 has a majority's promises, is running, has proposed nothing, and has not seen this ballot. */
#define IS_IDLE_LEADER(q) (HAS(peer[q].proposing_ballots, 1) && RANK(peer[q].disk.promised[0]) < this.rank)
#define IS_FIRST_FOLLOWER(q) HAS(peer[q].counted_ballots, 1)
#define COMMIT_PAST_IDLE_LEADER (b == 2 && COUNT(IS_IDLE_LEADER) > 0 && 2 * COUNT(IS_FIRST_FOLLOWER) > PEERS)
#define HAS_FIRST_VOTE(q) HAS(peer[q].vote_ballots, 1)
#define REPLACES_FIRST_ENTRY (b == 2 && this.entry == b && COUNT(HAS_FIRST_VOTE) > 0)
#define COMMIT_AFTER_LOST_MODEL (this.is_all_member && REPLACES_FIRST_ENTRY)
#define COMMIT_AFTER_HALF_VOTED (!this.is_all_member && REPLACES_FIRST_ENTRY && 2 * COUNT(HAS_FIRST_VOTE) == PEERS)

#define HAS_MODEL (r == 1 || !DECISIONS)
#define CONFLICTS(round, new_entry) (committed[round] != 0 && committed[round] != new_entry)

inline check_commit() {
    printf("step: entry %d is committed in round %d\n", this.entry, r + 1);
    /* An entry holds its parent's hash, so a commit in round 2 also fixes the entry of round 1. */
    agreement_violated = CONFLICTS(r, this.entry) || r == 1 && CONFLICTS(0, this.parent);
    assert(!agreement_violated);
    committed[0] = (r == 1 -> this.parent : committed[0]);
    committed[r] = this.entry;
#if CHECK_DURABILITY
    durability_violated = HAS_MODEL &&
        (!IS_MAJORITY(MEMBER_STORED, IS_MEMBER) || !IS_MAJORITY(NEXT_MEMBER_STORED, IS_NEXT_MEMBER));
    assert(!durability_violated);
#endif
    witness_reached = WITNESS;
    assert(!witness_reached)
}

/* Voter: accept. The round is committed as soon as the accept responses for a certificate exist. */

#define IS_PHASE2_TRUSTED (IS_TRUSTED || \
    !RULE(INCARNATION_APPLIES_NEXT_ROUND) && HAS(self.disk.recording_entries, this.entry) || \
    !RULE(MEMBERS_APPLY_NEXT_ROUND) && !IS_MEMBER(p))
#define UNTRUSTED_MAY_ACCEPT ( \
    (this.rank == RANK(self.disk.promised[r]) || !RULE(UNTRUSTED_EXACT_BALLOT)) && \
    (HAS(self.disk.own_promise_rounds, r) || !RULE(UNTRUSTED_OWN_PROMISE)))
#define CAN_ACCEPT ( \
    CAN_WRITE && IS_INSTANCE_OPEN && this.entry != 0 && IS_PHASE2_VOTER(p) && self.disk.accepted[r] != b && \
    (this.rank >= RANK(self.disk.promised[r]) || !RULE(ACCEPT_RESPECTS_PROMISE)) && \
    (IS_PHASE2_TRUSTED || UNTRUSTED_MAY_ACCEPT))

#if HAS_ROLLBACK_LIMIT
#define HAS_COUNTED_VOTE(q) (HAS_VOTED(q) && !HAS(peer[q].ignored_ballots, b))
#else
#define HAS_COUNTED_VOTE(q) HAS_VOTED(q)
#endif

inline accept_entry() {
    printf("step: peer %d accepts entry %d in ballot %d\n", p, this.entry, b);
    self.stored_entries = self.stored_entries | ((RULE(MODEL_BEFORE_VOTE) && HAS_MODEL && NEEDS_STORED_MODEL) << MODEL);
    self.disk.accepted[r] = b;
    OVERWRITE_INSTANCE;
    WRITE_MARKER(RULE(MARKER_COVERS_VOTE));
    ADVANCE_WITNESS(RULE(WITNESS_COVERS_VOTE));
    self.disk.promised[r] = (RULE(ACCEPT_RAISES_PROMISE) -> b : self.disk.promised[r]);
    ADD(self.vote_ballots, b);
#if HAS_ROLLBACK_LIMIT
    self.ignored_ballots = self.ignored_ballots | ((this.is_reboot && IS_REPLACED && RULE(REPLACED_VOTE_IS_ABSENT)) << b);
#endif
    if
    :: 2 * (COUNT(HAS_COUNTED_VOTE) + !RULE(CERTIFICATE_MAJORITY)) > COUNT(IS_PHASE2_VOTER) -> check_commit()
    :: else
    fi
}
