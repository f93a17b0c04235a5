/* Whether a group's update headers with an invalid signature can be committed, when voters rely on attestations.
 *
 * A list is one version of the group's headers, and only list 0 is valid. A faulty member takes any list for valid.
 * Any member may lead, propose any list, and show each voter any of the attestations and forgeries, also repeatedly.
 * ledger.pml checks what follows from the votes.
 */

#define RULE(name) (REMOVED_RULE != name)
#define LISTS 2
#define IS_FAULTY(member) ((member) < FAULTY_MEMBERS)
#define VERIFIES(member, list) ((list) == 0 || IS_FAULTY(member))

mtype = { NONE, ATTESTER_VERIFIES, TWO_ATTESTATIONS, DISTINCT_ATTESTERS, ATTESTED_DIGEST, ATTESTATION_SIGNATURE };

typedef Member {
    bit has_attested[LISTS];
    bit has_voted[LISTS]
}
Member members[MEMBERS];
byte vote_counts[LISTS];
bit validity_violated;
bit witness_reached;
bit VOTE_ON_ATTESTATIONS;

#define HAS_ATTESTED(member, list) \
    (members[member].has_attested[list] || !RULE(ATTESTED_DIGEST) && members[member].has_attested[1 - (list)])
#define COUNTS(member, list) (HAS_ATTESTED(member, list) || !RULE(ATTESTATION_SIGNATURE))

init {
    byte member, list, first, second;
    bit is_attested;
    do
    :: atomic {
        select(member : 0 .. MEMBERS - 1);
        select(list : 0 .. LISTS - 1);
        select(first : 0 .. MEMBERS - 1);
        select(second : 0 .. MEMBERS - 1);
        is_attested = COUNTS(first, list) &&
            (!RULE(TWO_ATTESTATIONS) || COUNTS(second, list) && (first != second || !RULE(DISTINCT_ATTESTERS)));
        if
        :: VERIFIES(member, list) || !RULE(ATTESTER_VERIFIES) ->
            printf("step: peer %d attests list %d\n", member, list);
            members[member].has_attested[list] = 1
        :: !members[member].has_voted[list] && (is_attested || VERIFIES(member, list)) ->
            printf("step: peer %d votes for list %d\n", member, list);
            members[member].has_voted[list] = 1;
            vote_counts[list]++;
            VOTE_ON_ATTESTATIONS = VOTE_ON_ATTESTATIONS || is_attested
        :: skip
        fi;
        validity_violated = 2 * vote_counts[1] > MEMBERS;
        witness_reached = WITNESS;
        assert(!validity_violated);
        assert(!witness_reached);
        member = 0; list = 0; first = 0; second = 0; is_attested = 0
    }
    od
}
