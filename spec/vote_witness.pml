/*
 * Every site has a `vote_witness`, and any number of sites may run an earlier image of their directory at any time.
 *
 * `other_disk` is a snapshot, a file-level copy or the original of a move. It keeps the incarnation, and a reboot is
 * only a crash. `is_stale` means that the witness no longer has the directory's token.
 */

inline take_image() {
    printf("step: an image of peer %d is taken\n", p);
    self.other_disk.promised[0] = self.disk.promised[0];
    self.other_disk.accepted[0] = self.disk.accepted[0];
    self.other_disk.own_promise_rounds = self.disk.own_promise_rounds;
    self.other_disk.recording_entries = self.disk.recording_entries;
    self.other_disk.naming_ballots = self.disk.naming_ballots;
    self.other_disk.is_replaced = self.disk.is_replaced;
    self.other_disk.is_stale = self.disk.is_stale
}

/* The image runs without a start, as after the resumption of a snapshot with memory. */
inline resume_image() {
    printf("step: peer %d continues from its image\n", p);
    stop_proposer();
    swap_disks();
    SWAP_FIELD(is_stale)
}

/* The start adopts the witness's token without advancing it, so the other directory may stay current. */
inline start_stale_disk() {
    printf("step: peer %d starts, and its witness is ahead\n", p);
    stop_proposer();
    draw_incarnation();
    self.disk.is_replaced = self.disk.is_replaced || RULE(AHEAD_WITNESS_IS_LOST_STATE);
    self.disk.is_stale = false
}
