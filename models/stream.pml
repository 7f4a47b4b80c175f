/* One shard, followed through the generations of its stream.
 *
 * Any step that is possible may come next, so any node may pause, or die, between any two. A batch stays on
 * the wire for good, so it may be lost, late or delivered twice, and a reply need never be heard. A request
 * that is never answered stands for a 504. A read of the tail is a look at the catalog's variables.
 *
 * Scenes:  TAKEOVER  the shard gets a second owner    TRIM   slots are deleted; another database writes
 *          DELETE    rows are deleted, then retired   RAISE  the old node is evicted, and the level rises
 *          FREE      with TRIM: a stuck shard holds the floor, and slots above it are freed
 *          FOLLOW    the second node follows the shard, and never owns it
 *          STEADY    no generation is sealed
 *          RIVALS    two nodes end a generation at once
 *          DRAIN     a writer ends its own            LOW_WATER  a writer forgets the IDs that a receiver is done with
 * NO_... takes one rule out. SHOW_... demands that a state is never reached, to prove that it is.
 *
 * The old node writes generation 0, is owner 0, and receives the last request.
 */

#ifndef REQUESTS
#define REQUESTS 2
#endif
#ifndef GENERATIONS
#define GENERATIONS 2
#endif
#ifndef SLOTS
#define SLOTS 2
#endif
#include "history.h"

#define STRIDE (SLOTS + 1) /* A position is a generation and a slot, as one number. */
#define AT(g, s) ((g) * STRIDE + (s))
#define GEN(p) ((p) / STRIDE)
#define SLOT(p) ((p) % STRIDE)
#define HAS(slots, p) (slots[GEN(p)] & BIT(SLOT(p)))
#define ADD(slots, p) slots[GEN(p)] = slots[GEN(p)] | BIT(SLOT(p))
#define TAKE(slots, p) slots[GEN(p)] = slots[GEN(p)] & ~BIT(SLOT(p))
#define NONE 255

/* The catalog. One entry ends a generation and opens the next. */
byte open, end[GENERATIONS], epoch, floor;
byte freed[GENERATIONS], freed_to; /* Sets of slots, and the position after the last. */
bit deleted, retired, evicted, raised;

/* The store. Only one writer puts rows at a key, and always the same bytes, so they are kept apart. */
byte present[GENERATIONS], sealed[GENERATIONS], new_format[GENERATIONS]; /* Sets of slots. */
byte row[GENERATIONS * STRIDE];  /* A digit of history.h, or 0 for another database's rows. */
byte claim, watermark;           /* The manifest. */
short segments;

/* The writers. */
byte cut[GENERATIONS], settled[GENERATIONS], won[GENERATIONS];
byte taken[GENERATIONS], turned_away[GENERATIONS]; /* The ledger: sets of requests. */
byte forgotten[GENERATIONS];
byte proposed[GENERATIONS] = NONE; /* The end that it has asked for, in a commit that may land at any time. */
bit others_wrote;

/* The receivers. */
byte wire[GENERATIONS], begun; /* The requests that were ever sent to this writer. */
byte waits[REQUESTS] = NONE;   /* The first position that the request may have. */
#define WAITS(r, g) (waits[r] != NONE && GEN(waits[r]) == (g))
#define IS_FREE(r) (waits[r] == NONE && !((acked | refused) & BIT(r)))
#define ON_OLD_NODE(r) ((r) == REQUESTS - 1)

byte cursor[2] = NONE; /* Those who end a generation. */
bit has_sealed[2];
byte applied[2] = NONE, reported; /* The owners. */
short rows[2];
bit unflushed[2];
byte basis_freed[GENERATIONS]; /* The catalog that the follower had before it read the manifest. */
bit basis_retired;
byte mark = NONE; /* The query that is running. */

byte sent_after_delete, sent_after_eviction, purged; /* Only the checks read these. */
byte i, found, gaps;                                 /* Scratch, zero between steps. */

inline acknowledge(r) {
    printf("request %d gets 204\n", r);
    DEMAND(!(sent_after_eviction & BIT(r) && (ON_OLD_NODE(r) || WAITS(r, 0))), evicted_node_wrote);
    acked = acked | BIT(r); waits[r] = NONE
}

inline receiver(r, g) {
    if
    :: d_step { /* It may know of any generation so far. */
        IS_FREE(r) && r <= begun && g <= open && !(wire[g] & BIT(r)) ->
        printf("request %d is sent to writer %d\n", r, g);
        if
        :: r == begun ->
            begun++; earlier[r] = acked;
            sent_after_delete = sent_after_delete | deleted << r;
            sent_after_eviction = sent_after_eviction | evicted << r
        :: else
        fi;
        wire[g] = wire[g] | BIT(r); waits[r] = AT(g, settled[g]) }
    :: d_step { g == 0 && r < begun && IS_FREE(r) -> printf("request %d gets 503\n", r); refused = refused | BIT(r) }
#ifdef NO_PROOF_BEFORE_RESEND
    :: d_step { WAITS(r, g) && g < open -> printf("request %d gives up on writer %d\n", r, g); waits[r] = NONE }
#else
    :: d_step { /* A request in doubt is looked for in the generation that has ended. */
        WAITS(r, g) && g < open ->
        i = waits[r];
        do
        :: i < AT(g, end[g]) ->
            if
            :: HAS(present, i) -> found = found || REQUEST(row[i]) == r
#ifndef NO_504_WHEN_TRIMMED
            :: !HAS(present, i) -> gaps = 1
#endif
            :: else
            fi;
            i++
        :: else -> break
        od;
        if
        :: found -> acknowledge(r)
        :: !found && !gaps -> printf("request %d is not in generation %d\n", r, g); waits[r] = NONE
        :: else
        fi;
        i = 0; found = 0; gaps = 0 }
#endif
    fi
}

#ifdef NO_READ_BEFORE_PUT
#define SEES(g, fact) ((g) > 0 && (fact)) /* The first writer has heard nothing. */
#else
#define SEES(g, fact) (fact)
#endif
#ifdef NO_STOP_AFTER_DRAIN
#define HAS_STOPPED(g) false
#else
#define HAS_STOPPED(g) (proposed[g] != NONE)
#endif
#define MAY_WRITE(g) (!HAS_STOPPED(g) && !SEES(g, open != (g) || (g) == 0 && evicted))
#ifdef NO_MEMBER_CHECK
#define IS_MEMBER(g, r) true
#else
#define IS_MEMBER(g, r) !SEES(g, evicted && ON_OLD_NODE(r))
#endif
#if defined(NO_MEMORY_OF_SAVED)
#define IS_NEW(g, r) !(turned_away[g] & BIT(r))
#elif defined(NO_MEMORY_OF_REFUSED)
#define IS_NEW(g, r) !(taken[g] & BIT(r))
#elif defined(NO_LOW_WATER_CHECK)
#define IS_NEW(g, r) !((taken[g] | turned_away[g]) & BIT(r))
#else
#define IS_NEW(g, r) !((taken[g] | turned_away[g] | forgotten[g]) & BIT(r))
#endif
#ifdef NO_LOW_WATER_BELOW_OPEN_IDS
#define IS_PASSED(g, r) true
#else
#define IS_PASSED(g, r) !WAITS(r, g)
#endif

inline cut_slot(g, digit) {
    printf("writer %d cuts slot %d with row %d\n", g, cut[g], digit);
    row[AT(g, cut[g])] = digit;
    new_format[g] = new_format[g] | SEES(g, raised) << cut[g];
    cut[g]++
}

/* A batch is judged once, under a tail that was read after it arrived. Any batch may be refused.
 * To the receiver, a refusal that is lost is the same as a batch that is. */
inline admission(r, g) {
    if
    :: d_step {
        wire[g] & BIT(r) && IS_NEW(g, r) && cut[g] < SLOTS && MAY_WRITE(g) && IS_MEMBER(g, r) ->
        taken[g] = taken[g] | BIT(r); cut_slot(g, r + 1 + 4 * SEES(g, deleted)) }
    :: d_step {
        WAITS(r, g) && !((taken[g] | turned_away[g]) & BIT(r)) ->
        printf("writer %d refuses request %d, and is heard\n", g, r);
        turned_away[g] = turned_away[g] | BIT(r); waits[r] = NONE }
#ifdef LOW_WATER
    :: d_step {
        wire[g] & ~forgotten[g] & BIT(r) && IS_PASSED(g, r) ->
        printf("writer %d forgets request %d\n", g, r);
        forgotten[g] = forgotten[g] | BIT(r); taken[g] = taken[g] & ~BIT(r); turned_away[g] = turned_away[g] & ~BIT(r) }
#endif
#ifdef TRIM
    :: d_step { r == 0 && !others_wrote && g <= open && cut[g] < SLOTS && MAY_WRITE(g) -> others_wrote = 1; cut_slot(g, 0) }
#endif
    fi
}

#ifdef NO_SLOT_ORDER
#define IS_SAVED(p) HAS(won, p)
#else
#define IS_SAVED(p) (SLOT(p) < settled[GEN(p)])
#endif
#ifdef NO_FLOOR_BEFORE_DELETE
#define DELETABLE(p) ((p) < reported)
#else
#define DELETABLE(p) ((p) < floor || HAS(freed, p))
#endif

#define IS_SETTLED(p) (SLOT(p) < (GEN(p) < open -> end[GEN(p)] : settled[GEN(p)]))

inline slot(p) {
    if
    :: d_step { /* Conditional puts land in any order, and a late copy may win a key that was freed. */
        SLOT(p) < cut[GEN(p)] && !HAS(present, p) && !HAS(sealed, p) ->
        printf("slot %d.%d lands\n", GEN(p), SLOT(p));
#ifdef SHOW_FREED_SLOT
        DEMAND(!(p < floor && HAS(won, p) && cursor[0] == p), was_reached);
#endif
        ADD(present, p) }
    :: d_step { /* The writer hears so, or finds its own bytes there. */
        HAS(present, p) && !HAS(won, p) ->
        printf("the writer of slot %d.%d knows it\n", GEN(p), SLOT(p)); ADD(won, p);
        do :: won[GEN(p)] & BIT(settled[GEN(p)]) -> settled[GEN(p)]++ :: else -> break od;
        skip }
    :: d_step { IS_SAVED(p) && row[p] && WAITS(REQUEST(row[p]), GEN(p)) -> acknowledge(REQUEST(row[p])) }
#ifdef TRIM
    :: d_step { HAS(present, p) && DELETABLE(p) -> printf("slot %d.%d is deleted\n", GEN(p), SLOT(p)); TAKE(present, p) }
#endif
#ifdef FREE
    :: d_step {
        IS_SETTLED(p) && !HAS(freed, p) && (p < reported || !row[p]) ->
        printf("slot %d.%d is freed\n", GEN(p), SLOT(p)); ADD(freed, p);
        if :: freed_to <= p -> freed_to = p + 1 :: else fi }
#endif
#ifdef NO_SEAL_FOR_GOOD
    :: d_step { HAS(sealed, p) && DELETABLE(p) -> printf("seal %d.%d is deleted\n", GEN(p), SLOT(p)); TAKE(sealed, p) }
#endif
    fi
}

#ifdef NO_END_ABOVE_FLOOR
#define END_IS_VALID(p) true
#elif defined(NO_END_ABOVE_FREED)
#define END_IS_VALID(p) ((p) >= floor)
#else
#define END_IS_VALID(p) ((p) >= floor && (p) >= freed_to)
#endif

/* Anybody may do this at any time, and give up at any step. It starts after any slot that it knows to be
 * settled. A listing is no snapshot: it sees one key in each step. */
inline closer(c) {
    if
    :: d_step { cursor[c] == NONE && open < GENERATIONS - 1 -> cursor[c] = AT(open, 0) }
    :: d_step { cursor[c] != NONE && !has_sealed[c] && SLOT(cursor[c]) < settled[GEN(cursor[c])] -> cursor[c]++ }
    :: d_step { cursor[c] != NONE -> cursor[c] = NONE; has_sealed[c] = 0 }
#ifdef NO_END_AT_FIRST_HOLE /* As in 0.3.0: the end is after the last key, and a replay passes over holes. */
    :: d_step { cursor[c] != NONE && !has_sealed[c] && present[open] >> SLOT(cursor[c]) -> cursor[c]++ }
#else
    :: d_step { cursor[c] != NONE && !has_sealed[c] && HAS(present, cursor[c]) -> cursor[c]++ }
#endif
    :: d_step {
        cursor[c] != NONE && !has_sealed[c] && !HAS(present, cursor[c]) ->
        printf("the hole at %d.%d is found\n", GEN(cursor[c]), SLOT(cursor[c]));
#ifndef NO_SEAL
        ADD(sealed, cursor[c]);
#endif
        has_sealed[c] = 1 }
    :: d_step {
        has_sealed[c] && GEN(cursor[c]) == open && END_IS_VALID(cursor[c]) ->
        printf("generation %d ends at %d\n", open, SLOT(cursor[c]));
        end[open] = SLOT(cursor[c]); open++; cursor[c] = NONE; has_sealed[c] = 0 }
    fi
}

#ifdef NO_WAIT_IN_DRAIN
#define IS_DRAINED(g) true
#else
#define IS_DRAINED(g) (settled[g] == cut[g])
#endif

/* It needs no seal, since no put of its own is left that could fill a hole. */
inline drain(g) {
    if
    :: d_step {
        g == open && g < GENERATIONS - 1 && proposed[g] == NONE && IS_DRAINED(g) ->
        printf("writer %d asks to end at %d\n", g, settled[g]); proposed[g] = settled[g] }
    :: d_step {
        g == open && proposed[g] != NONE && END_IS_VALID(AT(g, proposed[g])) ->
        printf("generation %d ends at %d\n", g, proposed[g]); end[g] = proposed[g]; open++ }
    fi
}

#define HERE applied[o]
#ifdef FOLLOW
#define FOLLOWS (o == 1)
#else
#define FOLLOWS false
#endif
#ifdef NO_APPLY_ONLY_SETTLED
#define IS_VALID(p) (GEN(p) < open -> SLOT(p) < end[GEN(p)] : HAS(present, p))
#else
#define IS_VALID(p) IS_SETTLED(p)
#endif
#if defined(NO_END_AT_FIRST_HOLE)
#define MAY_PASS(p) true
#elif defined(NO_TENURE_WITH_FLOOR)
#define MAY_PASS(p) ((p) < floor)
#elif defined(NO_TENURE_WITH_FREED)
#define MAY_PASS(p) ((p) < floor && epoch == o || HAS(freed, p))
#elif defined(NO_MANIFEST_AFTER_TRIM)
#define MAY_PASS(p) ((p) < floor || HAS(freed, p))
#else
#define MAY_PASS(p) (FOLLOWS -> HAS(basis_freed, p) : ((p) < floor || HAS(freed, p)) && epoch == o)
#endif
#ifdef NO_MANIFEST_AFTER_RETIREMENT
#define MAY_ANSWER true
#else
#define MAY_ANSWER (!FOLLOWS || basis_retired == retired)
#endif
#ifdef NO_CATCH_UP
#define CAUGHT_UP(p) true
#else /* Catching up to a stamp after the raise, the old node reads its eviction and stops. */
#define CAUGHT_UP(p) !(o == 0 && HAS(new_format, p))
#endif
#ifdef NO_CLAIM
#define MAY_FLUSH true
#else
#define MAY_FLUSH (claim == o)
#endif
#ifdef NO_REPORT_ONLY_FLUSHED
#define MAY_REPORT true
#else
#define MAY_REPORT !unflushed[o]
#endif
#ifdef NO_PROGRESS_ONLY_BY_OWNERS
#define COUNTS true
#else
#define COUNTS !FOLLOWS
#endif
#ifdef NO_MARK
#define HAS_REACHED_MARK true
#else
#define HAS_REACHED_MARK (HERE >= mark)
#endif
#ifdef NO_PURGE_OF_SLOTS_IN_FLIGHT
#define IS_PAST_DELETE (HERE >= AT(open, settled[open]) && !unflushed[o])
#else /* It has flushed a slot whose stamp is at or after the deletion. */
#define IS_PAST_DELETE (segments & 4)
#endif

/* An owner reports the position below which it has nothing unflushed. The floor may follow at any later time. */
inline report(o) {
#ifdef TRIM
    if :: HERE > reported && COUNTS && MAY_REPORT -> reported = HERE :: else fi
#else
    skip
#endif
}

inline owner(o) {
    if
    :: d_step {
        HERE == NONE && o <= epoch && o >= claim ->
        printf("owner %d claims the manifest\n", o);
        claim = o; HERE = watermark; rows[o] = segments }
#ifdef FOLLOW
    :: d_step { /* At any time. An older catalog would only allow it less. */
        FOLLOWS ->
        printf("the follower reads the manifest\n");
        basis_retired = retired;
        do :: i < GENERATIONS -> basis_freed[i] = freed[i]; i++ :: else -> break od;
        i = 0; HERE = (watermark < floor -> floor : watermark); rows[o] = segments }
#endif
    :: d_step { /* From the store, or from the writer's memory. */
        HERE != NONE && IS_VALID(HERE) && CAUGHT_UP(HERE) && (HAS(present, HERE) || SLOT(HERE) < settled[GEN(HERE)]) ->
        printf("owner %d applies slot %d.%d\n", o, GEN(HERE), SLOT(HERE));
        DEMAND(!(o == 0 && HAS(new_format, HERE)), unreadable_record);
        if :: row[HERE] -> rows[o] = rows[o] << 3 | row[HERE]; unflushed[o] = !FOLLOWS :: else fi;
        HERE++; report(o) }
    :: d_step {
        HERE != NONE && IS_VALID(HERE) && !HAS(present, HERE) && MAY_PASS(HERE) ->
        printf("owner %d passes over slot %d.%d\n", o, GEN(HERE), SLOT(HERE)); HERE++; report(o) }
    :: d_step {
        HERE != NONE && GEN(HERE) < open && SLOT(HERE) >= end[GEN(HERE)] ->
        printf("owner %d leaves generation %d\n", o, GEN(HERE)); HERE = AT(GEN(HERE) + 1, 0); report(o) }
#if defined(TAKEOVER) || defined(TRIM) || defined(DELETE) || defined(RAISE)
    :: d_step {
        unflushed[o] && !FOLLOWS && MAY_FLUSH ->
        printf("owner %d flushes\n", o); segments = rows[o]; watermark = HERE; unflushed[o] = 0; report(o) }
#endif
#ifdef DELETE
    :: d_step { /* A rewrite takes the deleted rows out of the segments, and the deletion is forgotten. */
        deleted && !retired && claim == o && HERE != NONE && IS_PAST_DELETE ->
        printf("the deletion is retired\n"); retired = 1;
        rest = segments;
        do :: rest -> purged = purged | BIT(REQUEST(rest)); rest = rest >> 3 :: else -> break od;
        skip }
#endif
    :: d_step { /* Any of them may answer, even one that has lost the shard. */
        mark != NONE && HERE != NONE && HAS_REACHED_MARK && MAY_ANSWER ->
        printf("owner %d answers %o\n", o, rows[o]);
        rest = rows[o];
        do
        :: rest ->
            DEMAND(!(sent_after_eviction & BIT(REQUEST(rest)) && ON_OLD_NODE(REQUEST(rest))), evicted_node_wrote);
            DEMAND(rest & 4 || !(sent_after_delete & BIT(REQUEST(rest))), later_write_deleted);
            DEMAND(rest & 4 || !retired || purged & BIT(REQUEST(rest)) && (!FOLLOWS || basis_retired), deleted_row_returned);
            rest = rest >> 3
        :: else -> break
        od;
        judge(rows[o]);
#ifdef SHOW_RESEND
        DEMAND(!(o == 1 && acked == 3 && taken[0] & taken[1] && shown > 7), was_reached);
#endif
#ifdef SHOW_RAISE
        DEMAND(!(o == 1 && new_format[1] && acked && floor && shown), was_reached);
#endif
        mark = NONE }
    fi
}

#ifdef NO_TAIL_WITH_MARK
#define MAY_ASK(g) ((g) <= open)
#else
#define MAY_ASK(g) ((g) == open)
#endif

/* Marks only rise, so the worst case is that the tail and the mark are both read as the query begins. */
inline query(g) {
    d_step {
        mark == NONE && MAY_ASK(g) ->
        printf("a query begins, and writer %d gives the mark %d\n", g, settled[g]);
        query_needs = acked; mark = AT(g, settled[g]) }
}

inline generation(g) {
    if
    :: receiver(0, g) :: admission(0, g) :: slot(AT(g, 0))
    :: receiver(1, g) :: admission(1, g) :: slot(AT(g, 1))
#if REQUESTS > 2
    :: receiver(2, g) :: admission(2, g)
#endif
#if SLOTS > 2
    :: slot(AT(g, 2))
#endif
    :: query(g)
#ifdef DRAIN
    :: drain(g)
#endif
    fi
}

active proctype cluster() {
    do
    :: generation(0) :: generation(1)
#if GENERATIONS > 2
    :: generation(2)
#endif
    :: owner(0) :: owner(1)
#ifndef STEADY
    :: closer(0)
#endif
#ifdef RIVALS
    :: closer(1)
#endif
#ifdef TAKEOVER
    :: d_step { epoch == 0 -> printf("the shard moves\n"); epoch = 1 }
#endif
#if defined(TRIM) && !defined(FREE)
    :: d_step { /* An idle shard does not hold it back. */
        floor < reported || IS_VALID(floor) && !row[floor] || GEN(floor) < open && SLOT(floor) >= end[GEN(floor)] ->
        printf("the floor rises\n"); floor++ }
#endif
#ifdef DELETE
    :: d_step { !deleted -> printf("rows are deleted\n"); deleted = 1 }
#endif
#ifdef RAISE
    :: d_step { !evicted -> printf("the old node is evicted\n"); evicted = 1; epoch = 1 }
    :: d_step { evicted && !raised -> printf("the level rises\n"); raised = 1 }
#endif
    od
}
