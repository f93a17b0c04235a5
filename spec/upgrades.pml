/* Two releases in one study (spec/upgrades.md), on a log that ledger.pml shows to be one sequence.
 *
 * An operator may install either release at any time. An entry is UPGRADE or not, and may have a new field, which the
 * old release drops before it computes the hash. Any leader may apply the upgrade, because a status can be outdated.
 */

mtype = { NONE, LEADER_WRITES_STATE_FORMAT, UPGRADE_HAS_OLD_FORMAT, STOP_BEFORE_UPGRADE, DIRECTORY_FOLLOWS_LEDGER };
#define RULE(name) (REMOVED_RULE != name)

bool compatibility_violated;
bool is_new[PEERS];            /* The installed release. */
bool is_directory_new[PEERS];
byte stored_count[PEERS];
bool has_new_field[ENTRIES];
byte entry_count;
byte upgrade_count;            /* The length of the log after the upgrade, or 0 before it. */

#define HAS_STORED_UPGRADE(peer) (upgrade_count > 0 && stored_count[peer] >= upgrade_count)
#define CAN_START(peer) (is_new[peer] || !is_directory_new[peer])
#define CHECK(condition) compatibility_violated = !(condition); assert(!compatibility_violated)

active proctype step() {
    byte peer;
    bool is_upgrade;
end:
    do
    :: atomic {
        select(peer : 0 .. PEERS - 1);
        if
        :: is_new[peer] = !is_new[peer];
           is_directory_new[peer] = is_directory_new[peer] || !RULE(DIRECTORY_FOLLOWS_LEDGER);
           /* The old release opens exactly the directories that have not stored the upgrade. */
           CHECK(is_directory_new[peer] == HAS_STORED_UPGRADE(peer))
        :: CAN_START(peer) && stored_count[peer] < entry_count ->
           /* Each peer computes the certified hash of every entry up to the upgrade, so it never stalls unexplained. */
           CHECK(is_new[peer] || !has_new_field[stored_count[peer]]);
           if
           :: !is_new[peer] && stored_count[peer] + 1 == upgrade_count && RULE(STOP_BEFORE_UPGRADE)
           :: else ->
              stored_count[peer]++;
              is_directory_new[peer] = is_directory_new[peer] || (is_new[peer] && HAS_STORED_UPGRADE(peer))
           fi
        :: CAN_START(peer) && stored_count[peer] == entry_count && entry_count < ENTRIES ->
           if
           :: upgrade_count == 0 -> is_upgrade = true
           :: true
           fi;
           has_new_field[entry_count] = is_new[peer] &&
               (upgrade_count > 0 || !RULE(LEADER_WRITES_STATE_FORMAT) || (is_upgrade && !RULE(UPGRADE_HAS_OLD_FORMAT)));
           entry_count++;
           upgrade_count = (is_upgrade -> entry_count : upgrade_count)
        fi;
        peer = 0; is_upgrade = false
    }
    od
}
