/* The wait before a change of the members (replica/entry_builder.py, peer/commands.py), on a log that ledger.pml
 * shows to be one sequence.
 *
 * Each record has a command. It is a decision, or an entry that replaces the members by any other set. Members and
 * learners store the log in order, at any time. The leader knows the others' positions only from old heartbeats.
 */

mtype = {
    NONE, NEXT_MEMBERS_HOLD_DECISIONS, HOLDERS_ARE_A_MAJORITY, HOLDERS_ARE_NEXT_MEMBERS, ENTRY_COMMAND_AWAITS_PHASE1
};
#define RULE(name) (REMOVED_RULE != name)

bool durability_violated, witness_reached;
byte stored_count[PEERS];
byte reported_count[PEERS];  /* The leader's last heartbeat of each peer. */
byte members = 7;            /* A bit for each peer. */
byte next_members;           /* Those after the proposed record, or 0 without a proposal. */
byte committed_count;
byte acknowledged_count;     /* The longest prefix whose last command has been answered. */
bool is_prepared = true;     /* Whether a majority of `members` has promised the instance after the committed ones. */
bool has_changed_members;    /* Whether the last committed record did. */

#define CONTAINS(set, peer) (((set) >> (peer)) & 1)
#define CHECK(flag, condition) flag = !(condition); assert(!flag)

/* Every peer has become a member, and the command of that entry is acknowledged. */
#define ACKNOWLEDGED_ACROSS_GROWTH (members == (1 << PEERS) - 1 && acknowledged_count == committed_count)

/* `size` becomes that of `set`, and `holder_count` counts its peers that have, or have reported, `length` records. */
inline count_holders(set, is_reported, length) {
    size = 0; holder_count = 0;
    for (peer : 0 .. PEERS - 1) {
        size = size + CONTAINS(set, peer);
        holder_count = holder_count + (CONTAINS(set, peer) &&
                                       (is_reported -> reported_count[peer] : stored_count[peer]) >= length)
    }
}

active proctype step() {
    byte peer, candidates, size, holder_count;
end:
    do
    :: atomic {
        if
        :: select(peer : 0 .. PEERS - 1);
           if
           :: stored_count[peer] < committed_count -> stored_count[peer]++
           :: stored_count[peer] == committed_count && next_members && CONTAINS(members, peer) ->
              stored_count[peer]++  /* A vote. */
           :: reported_count[peer] = (stored_count[peer] < committed_count -> stored_count[peer] : committed_count)
           fi
        :: !is_prepared ->
           /* A member promises an instance only after it has stored the earlier ones. */
           count_holders(members, false, committed_count);
           is_prepared = 2 * holder_count > size
        :: is_prepared && !next_members && committed_count < RECORDS ->
           select(candidates : 1 .. (1 << PEERS) - 1);
           if
           :: RULE(HOLDERS_ARE_NEXT_MEMBERS) -> count_holders(candidates, true, committed_count)
           :: else -> count_holders(members, true, committed_count)
           fi;
           if
           :: candidates == members || !RULE(NEXT_MEMBERS_HOLD_DECISIONS) ||
              2 * holder_count + !RULE(HOLDERS_ARE_A_MAJORITY) > size -> next_members = candidates
           :: else
           fi
        :: next_members ->
           count_holders(members, false, committed_count + 1);
           if
           :: 2 * holder_count > size ->
              has_changed_members = next_members != members;
              members = next_members; next_members = 0; committed_count++; is_prepared = false
           :: else
           fi
        :: !has_changed_members || is_prepared || !RULE(ENTRY_COMMAND_AWAITS_PHASE1) ->
           acknowledged_count = committed_count
        fi;
        /* An acknowledged command survives the loss of any minority of the current members. */
        count_holders(members, false, acknowledged_count);
        CHECK(durability_violated, 2 * holder_count > size);
        CHECK(witness_reached, !(WITNESS));
        peer = 0; candidates = 0; size = 0; holder_count = 0
    }
    od
}
