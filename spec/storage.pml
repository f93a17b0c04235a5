/* One site's model files, when it votes on a synced difference and writes the full file afterwards.
 *
 * ledger.pml has one bit for "this voter has stored the model". This model checks that the bit is true of the disk.
 * Model m is the result of round m, and its difference is encoded against model m - 1. Every step may be the last
 * before a crash or a power loss, and every fsync may fail.
 */

#define RULE(name) (REMOVED_RULE != name)
#define FULL(m) files[2 * (m)]
#define DIFFERENCE(m) files[2 * (m) + 1]

mtype = {
    NONE,
    DIFFERENCE_SYNCED, DIFFERENCE_NAME_SYNCED, BASE_IS_FULL_FILE, BASE_KEPT, FULL_FILE_SYNCED, FULL_NAME_SYNCED,
    REBUILD_AFTER_FAILED_SYNC, START_SYNCS_DIRECTORY, START_KEEPS_BASE, START_NEEDS_BASE, CORRUPT_BASE_INVALIDATES,
    READER_OPENS_DIFFERENCE_FIRST
}

/* A file's bytes. DROPPED follows a failed fsync: the cache serves them, but no later fsync writes them. */
mtype = { ABSENT, DIRTY, DROPPED, SYNCED, CORRUPT };

typedef File {
    mtype partial = ABSENT;    /* under a temporary name, which a start discards */
    mtype named = ABSENT;      /* under its name in models/ */
    mtype durable = ABSENT;    /* `named` at the last sync of the directory */
    bit is_renamed             /* by this process, which has yet to sync the directory */
}
File files[2 * MODELS];

/* The process's memory. */
bit is_held[MODELS];           /* It may vote for the model, and reports a copy of it. */
bit is_pending[MODELS];        /* The model has a difference file. */

/* The ledger and the checker. */
byte open_round = 1;
bit is_promised[MODELS];       /* The site has voted for the model, which is still retained. */
bit is_dropped[MODELS];        /* The retention policy has dropped it. */
byte corrupt_model = MODELS;   /* The model whose full file a fault has corrupted. */
bit is_corruption_found;
bit has_lost_power;

/* An `export` beside the running peer, which opens one file per step. */
byte exported_model = MODELS;
byte export_step;
bit has_difference, has_base, has_full_file;

bit durability_violated, export_violated, witness_reached;
byte i;                        /* A loop index, which is 0 between steps. */

#define IS_READABLE(file) (file.named != ABSENT && file.named != CORRUPT)
#define SURVIVES(file) (file.named == SYNCED && file.durable == SYNCED)
#define IS_DURABLE(m) (SURVIVES(FULL(m)) || (m > 0 && SURVIVES(DIFFERENCE(m)) && SURVIVES(FULL(m - 1))))
#define IS_DAMAGED(m) (m == corrupt_model || m == corrupt_model + 1)
#define IS_BASE(m) (m + 1 < MODELS && is_pending[m + 1])
#define IS_MERGED(m) (m == open_round && !is_held[m] && is_held[m - 1])
#define CAN_REBUILD(m) (is_pending[m] && IS_READABLE(DIFFERENCE(m)) && IS_READABLE(FULL(m - 1)))

#define VOTE_BEFORE_FULL_FILE (is_promised[2] && FULL(2).named == ABSENT)
#define REBUILD_AFTER_POWER_LOSS (has_lost_power && is_promised[1] && is_pending[1] && FULL(1).partial == SYNCED)
#define BASE_PRUNED_AFTER_DIFFERENCE (is_promised[1] && DIFFERENCE(1).durable == SYNCED && FULL(0).named == ABSENT)

inline check_properties() {
    for (i : 0 .. MODELS - 1) {
        /* A copy may be counted until its corruption is found, and a vote is excused by it. */
        durability_violated = durability_violated ||
            (is_promised[i] && !IS_DAMAGED(i) && !IS_DURABLE(i)) ||
            (is_held[i] && !is_dropped[i] && (is_corruption_found || !IS_DAMAGED(i)) && !IS_DURABLE(i))
    }
    i = 0;
    witness_reached = WITNESS;
    assert(!durability_violated);
    assert(!export_violated);
    assert(!witness_reached)
}

inline sync_directory() {
    for (i : 0 .. 2 * MODELS - 1) { files[i].durable = files[i].named }
    i = 0
}

inline rename_file(file) {
    file.named = file.partial;
    file.partial = ABSENT;
    file.is_renamed = true
}

inline start_process() {
    if :: RULE(START_SYNCS_DIRECTORY) -> sync_directory() :: else fi;
    for (i : 0 .. MODELS - 1) {
        FULL(i).partial = ABSENT;
        DIFFERENCE(i).partial = ABSENT;
        FULL(i).is_renamed = false;
        DIFFERENCE(i).is_renamed = false;
        is_pending[i] = DIFFERENCE(i).named != ABSENT && RULE(START_KEEPS_BASE);
        is_held[i] = FULL(i).named != ABSENT ||
            (i > 0 && DIFFERENCE(i).named != ABSENT && (FULL(i - 1).named != ABSENT || !RULE(START_NEEDS_BASE)))
    }
}

/* Each unsynced rename and removal survives or not, independently. Unsynced bytes are lost. */
inline lose_power() {
    for (index : 0 .. 2 * MODELS - 1) {
        if :: files[index].named != files[index].durable -> files[index].named = files[index].durable :: true fi;
        if :: files[index].named == DIRTY || files[index].named == DROPPED -> files[index].named = CORRUPT :: else fi;
        files[index].durable = files[index].named
    }
    index = 0;
    has_lost_power = true
}

#define MERGE_STEPS(m) \
    :: d_step { IS_MERGED(m) && FULL(m).partial == ABSENT && !FULL(m).is_renamed && !is_pending[m] -> \
        printf("step: merge model %d\n", m); FULL(m).partial = DIRTY; DIFFERENCE(m).partial = DIRTY } \
    :: d_step { DIFFERENCE(m).partial == DIRTY -> \
        printf("step: sync difference %d\n", m); DIFFERENCE(m).partial = SYNCED } \
    :: d_step { DIFFERENCE(m).partial == DIRTY -> \
        printf("step: fail to write difference %d\n", m); DIFFERENCE(m).partial = ABSENT } \
    :: d_step { IS_MERGED(m) && (!is_pending[m - 1] || !RULE(BASE_IS_FULL_FILE)) \
            && (DIFFERENCE(m).partial == SYNCED || (DIFFERENCE(m).partial == DIRTY && !RULE(DIFFERENCE_SYNCED))) -> \
        printf("step: rename difference %d\n", m); is_pending[m] = true; rename_file(DIFFERENCE(m)) } \
    :: d_step { DIFFERENCE(m).is_renamed -> \
        printf("step: hold model %d as a difference\n", m); DIFFERENCE(m).is_renamed = false; \
        if :: RULE(DIFFERENCE_NAME_SYNCED) -> sync_directory() :: else fi; \
        is_held[m] = is_held[m] || (is_held[m - 1] && is_pending[m]); check_properties() } \
    :: d_step { open_round == m && is_held[m] -> \
        printf("step: vote for model %d, which commits\n", m); is_promised[m] = true; open_round++; \
        check_properties() } \
    :: d_step { open_round == m -> printf("step: the others commit model %d\n", m); open_round++ } \
    :: d_step { CAN_REBUILD(m) && FULL(m).partial == ABSENT && !FULL(m).is_renamed -> \
        printf("step: rebuild model %d in a new file\n", m); FULL(m).partial = DIRTY } \
    :: d_step { is_pending[m] && is_dropped[m] && !DIFFERENCE(m).is_renamed && !is_held[m] -> \
        printf("step: remove difference %d\n", m); DIFFERENCE(m).named = ABSENT; is_pending[m] = false; \
        check_properties() }

/* A full file is installed in the same way after a merge, a rebuild or a download. */
#define FILE_STEPS(m) \
    :: d_step { m < open_round && !is_held[m] && !is_dropped[m] && FULL(m).partial == ABSENT && !FULL(m).is_renamed -> \
        printf("step: download model %d\n", m); FULL(m).partial = DIRTY } \
    :: d_step { FULL(m).partial == DIRTY || FULL(m).partial == DROPPED -> \
        printf("step: sync model %d\n", m); \
        if :: FULL(m).partial == DIRTY -> FULL(m).partial = SYNCED :: else -> rename_file(FULL(m)) fi } \
    :: d_step { FULL(m).partial == DIRTY -> \
        printf("step: fail to sync model %d\n", m); \
        FULL(m).partial = (RULE(REBUILD_AFTER_FAILED_SYNC) -> ABSENT : DROPPED) } \
    :: d_step { FULL(m).partial == SYNCED || (FULL(m).partial == DIRTY && !RULE(FULL_FILE_SYNCED)) -> \
        printf("step: rename model %d\n", m); rename_file(FULL(m)); check_properties() } \
    :: d_step { FULL(m).is_renamed -> \
        printf("step: fail to sync the directory\n"); FULL(m).is_renamed = false } \
    :: d_step { FULL(m).is_renamed -> \
        printf("step: hold model %d as a full file, and remove its difference\n", m); FULL(m).is_renamed = false; \
        if :: RULE(FULL_NAME_SYNCED) -> sync_directory() :: else fi; \
        is_held[m] = true; is_pending[m] = false; DIFFERENCE(m).named = ABSENT; check_properties() } \
    :: d_step { m + 1 < open_round && !is_dropped[m] -> \
        printf("step: retention drops model %d\n", m); is_dropped[m] = true; is_promised[m] = false } \
    :: d_step { is_dropped[m] && is_held[m] && !FULL(m).is_renamed && (!IS_BASE(m) || !RULE(BASE_KEPT)) -> \
        printf("step: prune model %d\n", m); is_held[m] = false; FULL(m).named = ABSENT; FULL(m).partial = ABSENT; \
        check_properties() } \
    :: d_step { CORRUPTION && corrupt_model == MODELS && SURVIVES(FULL(m)) && !FULL(m).is_renamed -> \
        printf("step: corrupt model %d\n", m); corrupt_model = m; FULL(m).named = CORRUPT; FULL(m).durable = CORRUPT } \
    :: d_step { CORRUPTION && is_held[m] && FULL(m).named == CORRUPT -> \
        printf("step: find model %d corrupt\n", m); is_held[m] = false; FULL(m).named = ABSENT; sync_directory(); \
        if :: IS_BASE(m) && RULE(CORRUPT_BASE_INVALIDATES) -> is_held[m + 1] = false :: else fi; \
        is_corruption_found = true; check_properties() } \
    :: d_step { EXPORTS && m > 0 && exported_model == MODELS && is_promised[m] -> \
        printf("step: start to export model %d\n", m); exported_model = m }

#define FULL_FILE_STEP (RULE(READER_OPENS_DIFFERENCE_FIRST) -> 2 : 0)
#define DIFFERENCE_STEP (RULE(READER_OPENS_DIFFERENCE_FIRST) -> 0 : 1)

active proctype Site() {
    byte index;
    d_step { FULL(0).named = SYNCED; FULL(0).durable = SYNCED; is_held[0] = true; is_promised[0] = true };
end:
    do
    FILE_STEPS(0)
    FILE_STEPS(1)
    FILE_STEPS(2)
    MERGE_STEPS(1)
    MERGE_STEPS(2)
#if MODELS > 3
    FILE_STEPS(3)
    MERGE_STEPS(3)
#endif
    :: d_step { printf("step: crash and restart\n"); start_process(); check_properties() }
    :: atomic { !EXPORTS -> printf("step: lose power and restart\n"); lose_power();
        d_step { start_process(); check_properties() } }
    :: d_step { exported_model < MODELS && export_step < 3 ->
        if
        :: export_step == FULL_FILE_STEP ->
            printf("step: export opens the full file\n"); has_full_file = IS_READABLE(FULL(exported_model))
        :: export_step == DIFFERENCE_STEP ->
            printf("step: export opens the difference\n"); has_difference = IS_READABLE(DIFFERENCE(exported_model))
        :: else -> printf("step: export opens the base\n"); has_base = IS_READABLE(FULL(exported_model - 1))
        fi;
        export_step++;
        export_violated = export_step == 3 && is_promised[exported_model] &&
            !has_full_file && !(has_difference && has_base);
        check_properties() }
    od
}
