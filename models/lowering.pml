/* The level is raised and then lowered, while two nodes may stall anywhere.
 *
 * The *sleeper* is a member that owns the shard, writes its stream and stores checkpoints. It runs the new release, or
 * with OLD the old one. The *newcomer* runs the old release, and opens the log and joins at any time. The other members
 * run the new release, are up to date, and may take the shard and the stream over. A lowering has these steps:
 *
 *   1. Stop: commit that no newer form may be written, unless a record that the old release cannot hold is in use.
 *   2. The generation that was open is ended by its writer, or sealed, and the floor passes its slots.
 *   3. The shard's owner rewrites the newer segments. Each member reports once it has nothing left, or is evicted.
 *   4. Commit the lower level, if every member has reported, and the owner has done so as the owner.
 *   5. Store a root at or after that entry.
 *
 * A case names the scenes that it plays: RECORD, SHARD, STREAM, QUERY and ROOT. With ABANDON, a first lowering may be
 * abandoned before step 4, and a second one follows.
 *
 * NO_EVICTION_FIRST  the level is raised over a member of the old release
 * NO_JOIN_GATE       a node of the old release may join while the level is raised
 * NO_REFUSAL         step 1 overlooks a record that is in use
 * NO_WRITE_LEVEL     after step 1, such a record is still granted until the level falls
 * NO_SEAL            step 2 leaves the generation open
 * NO_FLOOR           step 2 leaves the slots
 * NO_CLAIM           an heir reports before it has claimed the manifest
 * NO_REWRITE         an owner reports with newer segments listed
 * NO_SETTLING        an owner reports with a flush in the air
 * NO_OUTLASTING      a member reports while a query runs that it began earlier
 * NO_CONFIRMATION    step 4 does not wait for a member that owns nothing
 * NO_EPOCH           step 4 takes a report that the heir made before it had the shard
 * NO_SINCE           a report on the abandoned lowering counts for the next
 * NO_ROOT_SWAP       a root is put without compare-and-set
 * NO_REOPENING       a node that is no member exits at the raise, without opening the log anew
 * SHOW_...           demands that a node never sleeps across the RAISE, the LOWERING or BOTH, to prove that one does
 */

#define NEVER 255
#ifdef OLD
#define SLEEPER_IS_OLD true
#else
#define SLEEPER_IS_OLD false
#endif
#ifndef RECORD
#define RECORD 0
#endif
#ifndef SHARD
#define SHARD 0
#endif
#ifndef STREAM
#define STREAM 0
#endif
#ifndef QUERY
#define QUERY 0
#endif
#ifndef ROOT
#define ROOT 0
#endif

bit member_met_newer_entry = 1, old_member_at_new_level = 1, unreadable_record = 1, unreadable_segment = 1, unreadable_slot = 1,
    newer_message_sent = 1, needless_exit = 1, was_reached = 1;
#define DEMAND(condition, failure) if :: !(condition) -> assert(!failure) :: else fi

/* The catalog: its length, and the entry at which each thing happened. */
byte tail, raised = NEVER, first_stopped = NEVER, abandoned = NEVER, stopped = NEVER, lowered = NEVER, evicted = NEVER, moved = NEVER;
bit newer_record, newcomer_is_member, sleeper_reported, others_reported, heir_reported;
#define HAS(entry, at) ((at) >= entry)
#define IS_RAISED(at) (HAS(raised, at) && !HAS(lowered, at))
/* The entry that began the lowering which is under way, or 0. */
#define SINCE(at) (HAS(lowered, at) -> 0 : (HAS(stopped, at) -> stopped : (HAS(first_stopped, at) && !HAS(abandoned, at) -> first_stopped : 0)))
#define WRITES_NEWER(at) (IS_RAISED(at) && SINCE(at) == 0)
#ifdef NO_WRITE_LEVEL
#define GRANTS_NEWER IS_RAISED(tail)
#else
#define GRANTS_NEWER WRITES_NEWER(tail)
#endif

/* The store. A root has the form of the level at its entry. */
bit newer_segment, newer_slot, sealed = !STREAM, claimed = !SHARD;
byte manifest_version, root, root_version;
bit finished; /* Step 5 has been taken. */

/* The sleeper's catalog, and what it has in the air. */
byte have, flush_base, root_base, root_of, reporting_on;
bit flushing, flush_is_newer, cutting, slot_is_newer, storing_root, querying;
#define IS_AWAKE (!HAS(evicted, have))
#define HOLDS_TENURE (IS_AWAKE && !HAS(moved, have))

inline commit(entry) { tail++; entry = tail }
inline store_root(at) { root = at; root_version++; finished = finished || HAS(lowered, at) }

/* The sleeper reads on. */
inline learn(to) {
#if defined(SHOW_RAISE)
    DEMAND(!(have < raised && IS_RAISED(to) && cutting), was_reached);
#elif defined(SHOW_LOWERING)
    DEMAND(!(WRITES_NEWER(have) && finished && newcomer_is_member && flushing && flush_is_newer), was_reached);
#elif defined(SHOW_BOTH)
    DEMAND(!(have < raised && finished && newcomer_is_member && cutting), was_reached);
#endif
    have = (to > evicted -> evicted : to);
    printf("the sleeper has entry %d\n", have);
    DEMAND(!(SLEEPER_IS_OLD && HAS(raised, have)), member_met_newer_entry)
}

#ifdef NO_REWRITE
#define IS_REWRITTEN true
#else
#define IS_REWRITTEN (!newer_segment)
#endif
#ifdef NO_SETTLING
#define HAS_SETTLED true
#else
#define HAS_SETTLED (!flush_is_newer)
#endif
#ifdef NO_OUTLASTING
#define HAS_OUTLASTED true
#else
#define HAS_OUTLASTED (!querying)
#endif

active proctype sleeper() {
    do
    :: d_step { IS_AWAKE && have < tail -> learn(have + 1) }
    :: d_step { IS_AWAKE && have < tail -> learn(tail) }

    :: d_step { QUERY && IS_AWAKE && WRITES_NEWER(have) && !querying -> printf("the sleeper plans a query in the newer form\n"); querying = 1 }
    :: d_step { /* What an evicted node sends is refused in any case. */
        querying -> printf("it sends the query's scan\n"); DEMAND(evicted != NEVER || !newcomer_is_member, newer_message_sent); querying = 0 }

    :: d_step {
        IS_AWAKE && SINCE(have) != 0 && reporting_on == 0 && HAS_OUTLASTED && (!HOLDS_TENURE || IS_REWRITTEN && HAS_SETTLED) ->
        reporting_on = SINCE(have); printf("the sleeper reports on the lowering of entry %d\n", reporting_on) }
    :: d_step {
        reporting_on != 0 ->
#ifdef NO_SINCE
        reporting_on = (SINCE(tail) != 0 -> SINCE(tail) : reporting_on);
#endif
        if :: reporting_on == SINCE(tail) -> printf("its report is granted\n"); sleeper_reported = 1 :: else fi;
        reporting_on = 0 }

    :: d_step {
        SHARD && HOLDS_TENURE && !flushing && !claimed && manifest_version < 2 ->
        flushing = 1; flush_is_newer = WRITES_NEWER(have); flush_base = manifest_version;
        printf("the sleeper begins a flush, newer: %d\n", flush_is_newer) }
    :: d_step {
        flushing ->
        if
        :: flush_base == manifest_version ->
            printf("its flush lands\n"); manifest_version++; newer_segment = newer_segment | flush_is_newer
        :: else
        fi;
        flushing = 0; flush_is_newer = 0; flush_base = 0 }
    :: d_step {
        HOLDS_TENURE && SINCE(have) != 0 && !claimed && newer_segment -> printf("the sleeper rewrites the segments\n"); newer_segment = 0 }

    :: d_step { /* A slot is cut after a read of the tail, but its rows may have been packed by a node that had not heard. */
        IS_AWAKE && have == tail && !cutting && !sealed ->
        cutting = 1; slot_is_newer = HAS(raised, have); printf("the sleeper cuts a slot, newer: %d\n", slot_is_newer) }
    :: d_step {
        cutting ->
        if :: !sealed -> printf("its slot lands\n"); newer_slot = newer_slot | slot_is_newer :: else fi;
        cutting = 0; slot_is_newer = 0 }
    :: d_step { IS_AWAKE && SINCE(have) != 0 && !cutting && !sealed -> printf("the sleeper ends its generation\n"); sealed = 1 }

    :: d_step {
        ROOT && IS_AWAKE && !storing_root && have > root && root_version < 2 ->
        storing_root = 1; root_of = have; root_base = root_version; printf("the sleeper begins a root of entry %d\n", have) }
    :: d_step {
        storing_root ->
#ifdef NO_ROOT_SWAP
        root_base = root_version;
#endif
        if :: root_base == root_version -> printf("its root lands\n"); store_root(root_of) :: else fi;
        storing_root = 0; root_of = 0; root_base = 0 }
    od
}

#ifdef NO_EVICTION_FIRST
#define MAY_RAISE (!newcomer_is_member)
#else
#define MAY_RAISE (!newcomer_is_member && (!SLEEPER_IS_OLD || evicted != NEVER))
#endif
#ifdef NO_REFUSAL
#define MAY_STOP true
#else
#define MAY_STOP (!newer_record)
#endif
#if defined(NO_SEAL)
#define SLOTS_HAVE_PASSED (!newer_slot)
#elif defined(NO_FLOOR)
#define SLOTS_HAVE_PASSED sealed
#else
#define SLOTS_HAVE_PASSED (sealed && !newer_slot)
#endif
#ifdef NO_CLAIM
#define SHARD_IS_FENCED true
#else
#define SHARD_IS_FENCED claimed
#endif
#ifdef NO_CONFIRMATION
#define ALL_HAVE_REPORTED true
#else
#define ALL_HAVE_REPORTED (others_reported && (sleeper_reported || evicted != NEVER))
#endif
#define HAS_HEIR (evicted != NEVER || moved != NEVER)
#ifdef NO_EPOCH
#define OWNER_HAS_REPORTED true
#else
#define OWNER_HAS_REPORTED (HAS_HEIR -> heir_reported : sleeper_reported)
#endif

active proctype others() {
    do
    :: d_step { evicted == NEVER -> commit(evicted); printf("entry %d evicts the sleeper\n", tail) }
    :: d_step { (SHARD || QUERY) && !HAS_HEIR -> commit(moved); printf("entry %d moves the shard\n", tail) }
    :: d_step { raised == NEVER && MAY_RAISE -> commit(raised); printf("entry %d raises the level\n", tail) }
    :: d_step { RECORD && GRANTS_NEWER && !newer_record -> printf("a newer record is granted\n"); newer_record = 1 }
    :: d_step { IS_RAISED(tail) && newer_record -> printf("the operator removes it\n"); newer_record = 0 }
    :: d_step { !sealed -> printf("the generation is sealed\n"); sealed = 1 }
    :: d_step { HAS_HEIR && !claimed -> printf("the manifest is claimed\n"); claimed = 1; manifest_version++ }
    :: d_step { STREAM && sealed && WRITES_NEWER(tail) && !newer_slot -> printf("the successor puts a newer slot\n"); newer_slot = 1 }
    :: d_step { SHARD && claimed && WRITES_NEWER(tail) && !newer_segment -> printf("the heir flushes a newer segment\n"); newer_segment = 1 }
    :: d_step { root < tail && (ROOT || lowered == tail) -> printf("a root of entry %d is stored\n", tail); store_root(tail) }

    :: d_step { WRITES_NEWER(tail) && MAY_STOP -> commit(stopped); printf("entry %d stops the newer forms\n", tail) }
#ifdef ABANDON
    :: d_step {
        SINCE(tail) != 0 && abandoned == NEVER ->
        first_stopped = stopped; stopped = NEVER; sleeper_reported = 0; others_reported = 0; heir_reported = 0;
        commit(abandoned); printf("entry %d abandons the lowering\n", tail) }
#endif
    :: d_step { SINCE(tail) != 0 && claimed && newer_segment -> printf("the heir rewrites the segments\n"); newer_segment = 0 }
    :: d_step { SINCE(tail) != 0 && newer_slot -> printf("the floor passes the newer slots\n"); newer_slot = 0 }
    :: d_step {
        SINCE(tail) != 0 && (!HAS_HEIR || SHARD_IS_FENCED && IS_REWRITTEN) ->
        printf("the others report\n"); others_reported = 1; heir_reported = HAS_HEIR }
    :: d_step {
        SINCE(tail) != 0 && SLOTS_HAVE_PASSED && ALL_HAVE_REPORTED && OWNER_HAS_REPORTED ->
        commit(lowered); printf("entry %d lowers the level\n", tail) }
    od
}

#ifdef NO_JOIN_GATE
#define MAY_JOIN true
#else
#define MAY_JOIN (!IS_RAISED(tail))
#endif

/* An exit is needless if the lowering was finished before the read that led to it began. */
active proctype newcomer() {
    byte at; bit is_anew, was_finished;
open: skip;
    d_step { at = root; was_finished = finished; printf("the newcomer opens the log at entry %d\n", at) };
    if
    :: IS_RAISED(at) -> goto refused
    :: else
    fi;
    do
    :: d_step { at < tail && at + 1 != raised -> at++ }
    :: d_step { at < tail && at + 1 == raised -> printf("the newcomer meets the raise\n") };
#ifdef NO_REOPENING
       was_finished = finished;
#else
       if :: !is_anew -> is_anew = 1; goto open :: else fi;
#endif
       goto refused
    :: d_step { /* The coordinator judges a join at the tail. */
        MAY_JOIN -> printf("the newcomer joins\n"); newcomer_is_member = 1; DEMAND(!IS_RAISED(tail), old_member_at_new_level) };
       break
    od;
    do
    :: d_step { newer_record -> assert(!unreadable_record) }
    :: d_step { newer_segment -> assert(!unreadable_segment) }
    :: d_step { newer_slot -> assert(!unreadable_slot) }
    od;
refused:
    atomic { printf("the newcomer exits\n"); DEMAND(!was_finished, needless_exit) }
}
