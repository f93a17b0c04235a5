/* A study that has finished in format 5 (spec/closing-entries.md), on a log that ledger.pml shows to be one sequence.
 *
 * A record is a decision that approves the upgrade, the upgrade's entry, or a later entry that changes the members.
 * An operator may install either release at any time. Any peer reports its prefix of the log to the consortium, and a
 * report may commit there at any later time.
 */

mtype = {
    NONE, APPROVAL_OUTSIDE_STATE, UPGRADE_PRECEDES_CLOSING, CLOSING_ENTRY_RAISES_VERSION, CLOSING_KEEPS_MODEL,
    COUNT_SPANS_ENTRIES, LATEST_REPORT_COUNTS
};
#define RULE(name) (REMOVED_RULE != name)

bool compatibility_violated, finality_violated, record_violated;
bool is_new[PEERS];            /* The installed release. */
bool is_directory_new[PEERS];
byte stored_count[PEERS];
bool has_approval[PEERS];      /* Whether the peer's command state has an approval of the upgrade. */
bool is_entry[RECORDS];
byte record_count;
byte upgrade_count;            /* The length of the log after the upgrade, or 0 before it. */

/* By the length of a prefix: */
byte members[RECORDS + 1];     /* Identifies the member set. */
byte reported_count[RECORDS + 1];
bool is_reported[RECORDS + 1];

byte recorded_count, recorded_members;  /* The consortium's record. */
byte latest_length;                     /* History: the longest prefix whose report has committed. */

#define HAS_STORED_UPGRADE(peer) (upgrade_count > 0 && stored_count[peer] >= upgrade_count)
#define CAN_START(peer) (is_new[peer] || !is_directory_new[peer])
#define CHECK(flag, condition) flag = !(condition); assert(!flag)

inline append_record(has_entry, changes_members) {
    is_entry[record_count] = has_entry;
    members[record_count + 1] = members[record_count] + changes_members;
    reported_count[record_count + 1] = (has_entry && !RULE(COUNT_SPANS_ENTRIES) -> 0 : reported_count[record_count] + 1);
    record_count++
}

active proctype step() {
    byte peer, length;
    bool has_updates;
end:
    do
    :: atomic {
        select(peer : 0 .. PEERS - 1);
        if
        :: is_new[peer] = !is_new[peer];
           /* The old release opens exactly the directories that have stored no entry after the finish. */
           CHECK(compatibility_violated, is_directory_new[peer] == HAS_STORED_UPGRADE(peer))
        :: CAN_START(peer) && stored_count[peer] < record_count && (is_new[peer] || !is_entry[stored_count[peer]]) ->
           if
           :: is_entry[stored_count[peer]] ->
              stored_count[peer]++;
              is_directory_new[peer] = HAS_STORED_UPGRADE(peer) && RULE(CLOSING_ENTRY_RAISES_VERSION);
              CHECK(compatibility_violated, HAS_STORED_UPGRADE(peer))
           :: else ->
              has_approval[peer] = is_new[peer] && upgrade_count == 0 && !RULE(APPROVAL_OUTSIDE_STATE);
              stored_count[peer]++;
              /* Both releases compute one state, whichever of them has applied a decision. */
              for (length : 0 .. PEERS - 1) {
                  CHECK(compatibility_violated,
                        stored_count[length] != stored_count[peer] || has_approval[length] == has_approval[peer])
              }
           fi
        :: CAN_START(peer) && stored_count[peer] == record_count && record_count < RECORDS ->
           if
           :: append_record(false, false)
           :: is_new[peer] && upgrade_count == 0 && record_count > 0 ->
              append_record(true, false);
              upgrade_count = record_count
           :: is_new[peer] && (upgrade_count > 0 || !RULE(UPGRADE_PRECEDES_CLOSING)) ->
              if
              :: !RULE(CLOSING_KEEPS_MODEL) -> has_updates = true
              :: true
              fi;
              CHECK(finality_violated, !has_updates);
              append_record(true, true)
           fi
        :: CAN_START(peer) -> is_reported[stored_count[peer]] = true
        :: select(length : 0 .. RECORDS);
           if
           :: is_reported[length] ->
              if
              :: reported_count[length] >= recorded_count || !RULE(LATEST_REPORT_COUNTS) ->
                 recorded_members = members[length]
              :: else
              fi;
              recorded_count = (reported_count[length] > recorded_count -> reported_count[length] : recorded_count);
              latest_length = (length > latest_length -> length : latest_length);
              /* The record has the latest reported members, and tells exactly the peers behind it to catch up. */
              CHECK(record_violated, recorded_members == members[latest_length] &&
                    (reported_count[stored_count[peer]] < recorded_count) == (stored_count[peer] < latest_length))
           :: else
           fi
        fi;
        peer = 0; length = 0; has_updates = false
    }
    od
}
