/* Faults of peer p. Each may happen any number of times, within the fault assumption CAN_LOSE_STATE. */

/*
 * A ballot cannot finish phase 1 after its proposer restarts or a named incarnation disappears before it promises.
 * Such a ballot only raises promises, which disables steps and enables none. PRUNE skips those executions.
 */
#define CAN_RESTART (!PRUNE || self.is_cloned || self.proposing_ballots == 0)
#define CAN_REPLACE_DISK (CAN_RESTART && (!PRUNE || self.is_cloned || self.disk.naming_ballots == 0))

/* Fewer than a majority of the members of round r lose a promise, a vote or a voted model of that round. */
#define HAS_LOST_STATE(q) HAS(peer[q].lost_rounds, r)
#define IS_ROUND_MEMBER(q) HAS(peer[q].listing_entries, (r == 0 -> 0 : committed[0]))
/* Nor do more than the `max_rollback_count` of that round, whatever a later entry sets. */
#if HAS_ROLLBACK_LIMIT
#define IS_BELOW_LIMIT \
    (COUNT(HAS_LOST_STATE) < ROLLBACK_LIMIT((r == 0 && RULE(ROLLBACK_LIMIT_OF_OWN_ROUND) -> 0 : committed[0])))
#else
#define IS_BELOW_LIMIT true
#endif
#define CAN_LOSE_STATE (HAS_LOST_STATE(p) || IS_BELOW_LIMIT && \
    2 * (COUNT(HAS_LOST_STATE) + RULE(MINORITY_LOSES_STATE)) <= COUNT(IS_ROUND_MEMBER))

inline stop_proposer() {
    for (j : 1 .. BALLOTS) {
        if
        :: HAS(self.proposing_ballots, j) -> end_phase1(j)
        :: else
        fi
    }
    self.proposing_ballots = 0
}

inline crash_peer() {
    printf("step: peer %d crashes and restarts\n", p);
    stop_proposer();
    self.disk.accepted[0] = (RULE(DURABLE_VOTE) -> self.disk.accepted[0] : 0);
    self.disk.promised[0] = (RULE(DURABLE_PROMISE) -> self.disk.promised[0] : self.disk.accepted[0])
}

inline draw_incarnation() {
    WRITE_MARKER(!BACKUPS);
#if ROLLBACKS
    self.is_marker_renewed = BACKUPS;
#endif
    self.disk.own_promise_rounds = 0;
    self.disk.is_confirmed = false;
    self.disk.naming_ballots = 0;
    self.disk.started_ballots = 0;
    self.disk.recording_entries = (RULE(FRESH_INCARNATION) -> 0 : self.disk.recording_entries)
}

/* This and `restore_disk` leave no trace, like a reboot and a rollback with one. A detected copy only disables steps. */
inline copy_disk() {
    printf("step: peer %d restarts from an up-to-date copy\n", p);
    stop_proposer();
    draw_incarnation();
    self.disk.accepted[0] = (RULE(COPY_KEEPS_VOTE) -> self.disk.accepted[0] : 0);
    self.disk.promised[0] = (RULE(COPY_KEEPS_PROMISE) -> self.disk.promised[0] : self.disk.accepted[0]);
    self.disk.is_replaced = self.disk.is_replaced && RULE(COPY_KEEPS_WIPED_FLAG)
}

/* Repeated restores reach every combination of an earlier promise and an earlier vote, and the empty disk. */
#define CAN_RESTORE(old_promise, old_vote) ( \
    this.rank != 0 && self.disk.promised[r] + HAS_LOST_STATE(p) != 0 && RANK(old_vote) <= RANK(old_promise) && \
    CAN_LOSE_STATE && CAN_REPLACE_DISK)

inline restore_disk(old_promise, old_vote) {
    printf("step: peer %d restarts from a disk with promise %d and vote %d in round %d\n",
           p, old_promise, old_vote, r + 1);
    stop_proposer();
    draw_incarnation();
    self.disk.promised[r] = old_promise;
    self.disk.accepted[r] = old_vote;
    self.disk.all_member_ballots = self.disk.all_member_ballots & ~ROUND_BALLOT_SET;
    self.disk.is_replaced = false;
    ADD(self.lost_rounds, r)
}

/*
 * A peer knows of a wipe and of a file-level restore, so neither is limited to a minority. With OUTDATED they follow the
 * change of members, and are limited as in the manual: to a minority of the current members, and any removed site.
 */
#define IS_CURRENT_MEMBER(q) HAS(peer[q].listing_entries, committed[0])
#define IS_FAULTY_MEMBER(q) (IS_CURRENT_MEMBER(q) && (q == p || HAS_LOST_STATE(q)))
#define IS_WITHIN_MANUAL (committed[0] != 0 && IS_FOUNDER(p) && 2 * COUNT(IS_FAULTY_MEMBER) < COUNT(IS_CURRENT_MEMBER))
#define CAN_RESTORE_BACKUP (CAN_REPLACE_DISK && (!OUTDATED || IS_WITHIN_MANUAL))

inline restore_backup(old_vote) {
    printf("step: peer %d restarts from a file-level backup with vote %d\n", p, old_vote);
    stop_proposer();
    draw_incarnation();
    self.disk.promised[0] = old_vote;
    self.disk.accepted[0] = old_vote;
    self.disk.all_member_ballots = 0;
    self.disk.is_replaced = RULE(COPY_IS_DETECTED);
    self.lost_rounds = self.lost_rounds | OUTDATED
}

inline wipe_disk() {
    printf("step: peer %d restarts from an empty disk\n", p);
    stop_proposer();
    draw_incarnation();
    self.disk.promised[0] = 0;
    self.disk.accepted[0] = 0;
    self.disk.all_member_ballots = 0;
    self.disk.is_replaced = true;
    self.lost_rounds = self.lost_rounds | OUTDATED
}

#if ROLLBACKS
inline copy_votes(target, source) {
    for (i : 0 .. ROUNDS - 1) {
        target.promised[i] = source.promised[i];
        target.accepted[i] = source.accepted[i]
    }
    target.recording_entries = source.recording_entries;
    target.is_replaced = source.is_replaced
}

inline take_snapshot() {
    printf("step: a snapshot of peer %d is taken\n", p);
    copy_votes(self.snapshot, self.disk);
    self.is_marker_ahead = false;
    self.is_marker_renewed = false
}

/* Nothing on the disk shows the rollback. A reboot erases the marker. */
inline roll_back_disk(is_rebooted) {
    printf("step: peer %d restarts from its snapshot (rebooted %d)\n", p, is_rebooted);
    stop_proposer();
    copy_votes(self.disk, self.snapshot);
#if BACKUPS
    /* A rollback that the marker shows is known to the peer, and is not limited to a minority. */
    self.disk.is_replaced = self.disk.is_replaced ||
        !is_rebooted && self.is_marker_ahead && (!self.is_marker_renewed || RULE(MARKER_SPANS_INCARNATIONS));
    self.is_marker_renewed = self.is_marker_renewed || self.is_marker_ahead;
    self.is_marker_ahead = self.is_marker_ahead && !is_rebooted && RULE(MARKER_NEVER_DECREASES);
    self.lost_rounds = self.lost_rounds | is_rebooted;
#else
    self.lost_rounds = (1 << ROUNDS) - 1;
#endif
    if
    :: (is_rebooted -> RULE(MISSING_MARKER_DISTRUSTS) :
            (self.is_marker_ahead || self.is_marker_renewed) && RULE(AHEAD_MARKER_DISTRUSTS)) ->
        draw_incarnation()
    :: else
    fi
}

inline reboot_machine() {
    printf("step: peer %d reboots\n", p);
    stop_proposer();
    draw_incarnation()
}
#endif

/* The operator states that the disk was not rolled back. It then votes as the incarnation that the genesis records. */
#define CAN_CONFIRM (!HAS(self.disk.recording_entries, 0) && !self.disk.is_replaced && \
    (!HAS_LOST_STATE(p) || !RULE(CONFIRM_ONLY_CURRENT_DISK)))

inline confirm_disk() {
    printf("step: the operator of peer %d confirms its disk\n", p);
    ADD(self.disk.recording_entries, 0);
    self.disk.is_confirmed = CLONES;
    for (j : 1 .. BALLOTS) {
        self.disk.naming_ballots = self.disk.naming_ballots | ((ballot[j].in_phase1 && ballot[j].is_all_member) << j)
    }
}

#if CLONES || VOTE_WITNESS
#define SWAP_FIELD(field) \
    swapped = self.disk.field; self.disk.field = self.other_disk.field; self.other_disk.field = swapped

inline swap_disks() {
    SWAP_FIELD(promised[0]);
    SWAP_FIELD(accepted[0]);
    SWAP_FIELD(own_promise_rounds);
    SWAP_FIELD(recording_entries);
    SWAP_FIELD(naming_ballots);
    SWAP_FIELD(is_confirmed);
    SWAP_FIELD(is_replaced);
    SWAP_FIELD(all_member_ballots)
}
#endif

#if CLONES
/* Each directory misses the other's later votes, so a cloned peer counts as one that lost state. */
#define IS_CLONED(q) peer[q].is_cloned
#define CAN_MOVE (IS_FOUNDER(p) && (2 * (COUNT(IS_CLONED) + 1) != COUNT(IS_FOUNDER) || !RULE(ORIGINALS_ARE_NO_HALF)))
#define CAN_CLONE (!self.is_cloned && (OUTDATED -> CAN_MOVE : CAN_LOSE_STATE) && \
    (!self.disk.is_confirmed || !RULE(CONFIRMED_DISK_HAS_NO_CLONE)))
/* With OUTDATED, a move is no fault until the original runs again. */
#define CAN_SWITCH (self.is_cloned && (!OUTDATED || IS_WITHIN_MANUAL))

inline clone_disk() {
    printf("step: peer %d starts a copy, and the original directory survives\n", p);
    self.other_disk.promised[0] = self.disk.promised[0];
    self.other_disk.accepted[0] = self.disk.accepted[0];
    self.other_disk.all_member_ballots = self.disk.all_member_ballots;
    swap_disks();
    self.is_cloned = true;
    self.disk.is_replaced = self.other_disk.is_replaced || OUTDATED && RULE(COPY_IS_DETECTED);
    self.lost_rounds = self.lost_rounds | !OUTDATED
}

/* The proposer keeps running, so frequent switches model two concurrent processes. */
inline switch_disks() {
    printf("step: peer %d continues from its other directory\n", p);
    ADD(self.lost_rounds, 0);
    swap_disks()
}
#endif
