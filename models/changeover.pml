/* The change-over of one shard from the per-node WALs of 0.3.0 to a stream.
 *
 * The old path is as 0.3.0 has it: put, then check; a claim ends the earlier WAL after its last key; a replay
 * passes over holes. The stream is one indivisible append, which is what stream.pml shows it to be.
 * Owner E holds the shard in epoch E. Any node may pause or die between two steps, and any message may be lost,
 * late or delivered twice. A request that is never answered stands for a 504.
 *
 * Scenes:  OLD_OWNER  owner 0 runs 0.3.0, so the level rises only after its eviction
 *          CALM       nothing fails and nothing moves, so every request must get 204
 * NO_... takes one rule out. SHOW_... demands that a state is never reached, to prove that it is.
 */

#ifndef REQUESTS
#define REQUESTS 2
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#include "history.h"

#define NONE 255
#define STREAM 254
#define AT(e, s) ((e) * REQUESTS + (s))

/* The catalog. */
byte epoch;
bit raised, switched;

/* The store. */
byte row[EPOCHS * REQUESTS], present[EPOCHS];
byte claim, until[EPOCHS] = NONE, first_tenure; /* The manifest: tenures from the first on may hold more. */
byte first_slot, watermark;                     /* In that tenure's WAL, and in the stream. */
short segments;
byte stream[REQUESTS * 2], stream_end;

/* The owners. */
#define ASSIGNED 0
#define LISTED 1
#define CLAIMED 2
#define SERVING 3
#define FENCED 4
byte phase[EPOCHS], listing[EPOCHS], cut[EPOCHS], settled[EPOCHS], applied[EPOCHS];
byte taken[EPOCHS], saved[EPOCHS], turned_away[EPOCHS]; /* The ledger: sets of requests. */
bit draining[EPOCHS];
short rows[EPOCHS];

/* The receivers, and the query. */
byte wire[EPOCHS], waits[REQUESTS] = NONE, begun;
#define IS_FREE(r) (waits[r] == NONE && !((acked | refused) & BIT(r)))
byte asked = NONE, mark;
byte i, k; /* Scratch, zero between steps. */
short old;

inline begin(r) {
    if :: r == begun -> begun++; earlier[r] = acked :: else fi
}

inline acknowledge(r) {
    printf("request %d gets 204\n", r); acked = acked | BIT(r); waits[r] = NONE
}

inline stream_path(r) {
    if
    :: d_step {
        IS_FREE(r) && r <= begun && switched -> printf("request %d enters the stream\n", r);
        begin(r); stream[stream_end] = r + 1; stream_end++; waits[r] = STREAM }
    :: d_step { waits[r] == STREAM -> acknowledge(r) }
#ifndef CALM
    :: d_step { r < begun && IS_FREE(r) -> printf("request %d gets 503\n", r); refused = refused | BIT(r) }
#endif
    fi
}

#ifdef NO_REFUSAL_AFTER_SWITCH
#define TAKES_BATCHES(e) (!draining[e] || switched)
#else
#define TAKES_BATCHES(e) !draining[e]
#endif

inline old_path(r, e) {
    if
    :: d_step { /* It may know of any epoch so far, and may not have heard of the switch. */
        IS_FREE(r) && r <= begun && e <= epoch && !(wire[e] & BIT(r)) ->
        printf("request %d is sent to owner %d\n", r, e);
        begin(r); wire[e] = wire[e] | BIT(r); waits[r] = e }
    :: d_step { /* The owner reads no tail first, so it may have lost the shard long ago. */
        wire[e] & BIT(r) && !((taken[e] | turned_away[e]) & BIT(r)) && TAKES_BATCHES(e) &&
        (phase[e] == CLAIMED || phase[e] == SERVING) ->
        printf("owner %d gives request %d slot %d\n", e, r, cut[e]);
        taken[e] = taken[e] | BIT(r); row[AT(e, cut[e])] = r + 1; cut[e]++ }
    :: d_step {
#ifdef NO_LEDGER_AFTER_SWITCH
        waits[r] == e && (switched && draining[e] || !(taken[e] & BIT(r))) ->
#elif defined(CALM)
        waits[r] == e && !(taken[e] & BIT(r)) && draining[e] ->
#else
        waits[r] == e && !(taken[e] & BIT(r)) ->
#endif
        printf("owner %d refuses request %d\n", e, r); turned_away[e] = turned_away[e] | BIT(r); waits[r] = NONE }
    :: d_step { waits[r] == e && saved[e] & BIT(r) -> acknowledge(r) }
#ifdef NO_504_WHEN_IN_DOUBT
    :: d_step { /* As 0.3.0 does, but only once the stream is there to take it. */
        waits[r] == e && e < epoch && switched ->
        printf("request %d enters the stream although it is in doubt\n", r);
        stream[stream_end] = r + 1; stream_end++; waits[r] = STREAM }
#endif
    :: d_step { /* There are as many slots as requests, so r numbers a slot here. */
        r < cut[e] && !(present[e] & BIT(r)) -> printf("slot %d.%d lands\n", e, r); present[e] = present[e] | BIT(r) }
    fi
}

#ifdef NO_DRAIN
#define IS_DRAINED(e) true
#else
#define IS_DRAINED(e) (settled[e] == cut[e])
#endif
#ifdef NO_EPOCH_IN_SWITCH
#define IS_CURRENT(e) true
#else
#define IS_CURRENT(e) (epoch == (e))
#endif
#ifdef NO_CLAIM_BEFORE_SWITCH
#define HAS_CLAIMED(e) ((e) <= epoch)
#else
#define HAS_CLAIMED(e) (phase[e] == CLAIMED || phase[e] == SERVING)
#endif
#ifdef NO_LEVEL_BEFORE_SWITCH
#define LEVEL_ALLOWS true
#else
#define LEVEL_ALLOWS raised
#endif
#ifdef OLD_OWNER
#define RUNS_OLD(e) ((e) == 0)
#else
#define RUNS_OLD(e) false
#endif

inline owner(e) {
    if
    :: d_step {
        e <= epoch && phase[e] == ASSIGNED ->
        printf("owner %d reads the manifest and lists the earlier WAL\n", e);
        i = REQUESTS;
        do :: i > 0 && !(present[claim] & BIT(i - 1)) -> i-- :: else -> break od;
        listing[e] = claim << 4 | i; phase[e] = LISTED; i = 0 }
    :: d_step {
        phase[e] == LISTED ->
        if
        :: claim > e -> phase[e] = FENCED
        :: claim < e && claim == listing[e] >> 4 ->
            printf("owner %d claims the manifest\n", e);
            until[claim] = listing[e] & 15; claim = e; phase[e] = CLAIMED;
#ifndef NO_REFUSAL_AFTER_SWITCH
            draining[e] = draining[e] | switched /* The entry that assigned the shard came after the switch. */
#endif
        :: else -> phase[e] = ASSIGNED
        fi;
        listing[e] = 0 }
    :: d_step { /* Replayed rows rank below those that it has taken since its claim. */
        phase[e] == CLAIMED && epoch == e ->
        printf("owner %d replays\n", e);
        old = segments; k = first_tenure; i = first_slot;
        do
        :: k < e && until[k] != NONE && i < until[k] ->
            if :: present[k] & BIT(i) -> old = old << 3 | row[AT(k, i)] :: else fi; i++
        :: k < e && (until[k] == NONE || i >= until[k]) -> k++; i = 0
        :: else -> break
        od;
        rest = rows[e];
        do :: rest -> old = old << 3; rest = rest >> 3 :: else -> break od;
        rows[e] = old | rows[e]; applied[e] = watermark; phase[e] = SERVING; old = 0; i = 0; k = 0 }
    :: d_step { /* After a lost epoch the verdict is "unknown", which is the same as none. */
        settled[e] < cut[e] && present[e] & BIT(settled[e]) && epoch == e ->
        printf("owner %d saves slot %d\n", e, settled[e]);
        rows[e] = rows[e] << 3 | row[AT(e, settled[e])];
        saved[e] = saved[e] | BIT(REQUEST(row[AT(e, settled[e])])); settled[e]++ }
#ifndef NO_SWITCH_BY_OWNER
    :: d_step {
        !RUNS_OLD(e) && LEVEL_ALLOWS && !switched && HAS_CLAIMED(e) && !draining[e] ->
        printf("owner %d takes no more batches\n", e); draining[e] = 1 }
    :: d_step {
        draining[e] && !switched && IS_DRAINED(e) && IS_CURRENT(e) ->
        printf("owner %d commits the switch\n", e);
        DEMAND(raised, unreadable_record); switched = 1 }
#else
    :: d_step { switched && !draining[e] && e <= epoch -> printf("owner %d hears of the switch\n", e); draining[e] = 1 }
#endif
    :: d_step {
        phase[e] == SERVING && applied[e] < stream_end && !RUNS_OLD(e) ->
        printf("owner %d applies the stream's slot %d\n", e, applied[e]);
        rows[e] = rows[e] << 3 | stream[applied[e]]; applied[e]++ }
    :: d_step {
        phase[e] == SERVING && claim == e && (first_tenure < e || segments != rows[e]) ->
        printf("owner %d flushes\n", e);
        segments = rows[e]; first_tenure = e; first_slot = settled[e]; watermark = applied[e] }
    :: d_step { /* A query goes to the epoch that its tail names. */
        asked == e && phase[e] == SERVING && applied[e] >= mark ->
        printf("owner %d answers %o\n", e, rows[e]);
        judge(rows[e]);
#ifdef SHOW_BOTH_PATHS
        DEMAND(!(e == 2 && stream_end && taken[0] && !saved[0] && shown > 7), was_reached);
#endif
        asked = NONE; mark = 0 }
    fi
}

inline epoch_steps(e) {
    if
    :: owner(e) :: old_path(0, e) :: old_path(1, e)
#if REQUESTS > 2
    :: old_path(2, e)
#endif
    fi
}

active proctype cluster() {
    phase[0] = SERVING;
    do
    :: stream_path(0) :: stream_path(1)
#if REQUESTS > 2
    :: stream_path(2)
#endif
    :: epoch_steps(0) :: epoch_steps(1)
#if EPOCHS > 2
    :: epoch_steps(2)
#endif
    :: d_step {
        !raised && !RUNS_OLD(epoch) -> printf("the level rises\n"); raised = 1;
#ifdef NO_SWITCH_BY_OWNER /* The raise itself moves the shard to the stream. */
        switched = 1
#endif
        }
#ifdef CALM
    :: timeout -> /* No step is left. */
        DEMAND(switched && acked == BIT(REQUESTS) - 1, request_failed);
#ifdef SHOW_CALM_END
        DEMAND(!(saved[0] && turned_away[0] && stream_end), was_reached);
#endif
        break
#else
    :: d_step { asked == NONE -> printf("a query begins\n"); asked = epoch; mark = stream_end; query_needs = acked }
    :: d_step { epoch < EPOCHS - 1 -> printf("the shard moves\n"); epoch++ }
#endif
    od
}
