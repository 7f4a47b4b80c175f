/* Writes that race one change to the catalog, and when the stream's writer must read the tail.
 *
 * Each node holds some prefix of the catalog, and may learn more at any time. A slot holds one batch. It is cut, lands,
 * and is acknowledged, in three steps; stream.pml shows that the end of a generation keeps exactly what has landed.
 *
 * The change:  DELETE  of rows     DROP  of a field     RENAME  of a field     EVICT  of the receiver
 *
 * The read:    (default)    a batch is cut only after a read that began after it arrived. Reads run while the slot gathers
 *              SHARED_READ  a read also serves the batches that arrive while it runs
 *              BESIDE_PUT   the batch is cut at once, and the acknowledgement waits for the read.
 *                           If that shows the change, the answer is 504, or with RESEND the batch is sent again
 *              NO_READ      there is none
 *              GUARDED_PUT  with NO_READ: the store takes the put only if the catalog still ends at the slot's stamp
 *
 * In its place: ANNOUNCE    the change is acknowledged only once the open generation's writer knows it
 *               TELL        and a query shows it only once the writer's mark says so too
 *               NOTICE      an entry gives notice first. A writer that knows of it reads before it cuts, and the
 *                           change is committed only once the open generation's writer knows of the notice
 *
 * A write counts as later than the change if the change had been acknowledged, or shown by a query, when it was sent.
 * ONLY_ACKED leaves out the second. NO_... takes one rule out. SHOW_... demands that a state is never reached.
 */

#define REQUESTS 2
#define GENERATIONS 2
#define BIT(i) (1 << (i))
#define NEVER 255
#define NONE 255

bit later_write_deleted = 1, line_torn = 1, stored_under_wrong_name = 1, evicted_node_wrote = 1,
    applied_twice = 1, was_reached = 1;
#define DEMAND(condition, failure) if :: !(condition) -> assert(!failure) :: else fi

/* The catalog: its length, and the entry at which each thing happened. */
byte tail, noticed_at = NEVER, changed_at = NEVER, open;
bit confirmed, observed; /* The writer has confirmed the notice. A client knows of the change. */

/* The writers. All but the first three are sets of requests. */
byte knows[GENERATIONS], reads[GENERATIONS] = NONE, will_cover[GENERATIONS];
byte arrived[GENERATIONS], covered[GENERATIONS], cut[GENERATIONS], landed[GENERATIONS], stamped_below[GENERATIONS];

/* The receivers. */
byte begun, done, waits[REQUESTS] = NONE;
byte old_id[GENERATIONS]; /* The batches that were resolved before the change. */
byte later, saved;        /* Only the checks read these. */

#define KNOWS_CHANGE(g) (knows[g] >= changed_at)

#if defined(NOTICE)
#define MUST_READ_FIRST(g) (knows[g] >= noticed_at && !KNOWS_CHANGE(g))
#elif defined(BESIDE_PUT) || defined(NO_READ)
#define MUST_READ_FIRST(g) false
#else
#define MUST_READ_FIRST(g) true
#endif

#if defined(NO_CHECK) || defined(DELETE)
#define IS_STALE(g, r) false
#elif defined(EVICT)
#define IS_STALE(g, r) KNOWS_CHANGE(g)
#else
#define IS_STALE(g, r) (KNOWS_CHANGE(g) && old_id[g] & BIT(r))
#endif

/* With ANNOUNCE an erasure that the writer had not heard of cannot have been acknowledged, so it is no conflict. */
#if defined(BESIDE_PUT) && (!defined(ANNOUNCE) || defined(EVICT))
#define MAY_ANSWER(g, r) (covered[g] & BIT(r))
#define CONFLICTS(g, r) (KNOWS_CHANGE(g) && stamped_below[g] & BIT(r))
#define MAY_HAVE_CONFLICTED(g, r) (changed_at != NEVER && stamped_below[g] & BIT(r))
#else
#define MAY_ANSWER(g, r) true
#define CONFLICTS(g, r) false
#define MAY_HAVE_CONFLICTED(g, r) false
#endif
#ifdef NO_CHECK_WHEN_FOUND
#undef MAY_HAVE_CONFLICTED
#define MAY_HAVE_CONFLICTED(g, r) false
#endif

#ifdef GUARDED_PUT
#define IS_OUTDATED(g, r) (changed_at != NEVER && stamped_below[g] & BIT(r))
#else
#define IS_OUTDATED(g, r) false
#endif

inline acknowledge(g, r) {
    printf("request %d gets 204\n", r);
#if defined(DELETE)
    DEMAND(!(later & stamped_below[g] & BIT(r)), later_write_deleted);
#elif defined(EVICT)
    DEMAND(!(later & BIT(r)), evicted_node_wrote);
#endif
#ifdef SHOW_LATER_WRITE
    DEMAND(!(later & BIT(r) && g == 1 && cut[0]), was_reached);
#endif
    done = done | BIT(r); waits[r] = NONE
}

inline request(g, r) {
    if
    :: d_step {
        r == begun && g == 0 -> printf("request %d begins\n", r); later = later | observed << r; begun++ }
    :: atomic { /* The receiver's catalog may be of any age. */
        r < begun && !(done & BIT(r)) && waits[r] == NONE && g <= open && !(arrived[g] & BIT(r)) ->
        printf("request %d reaches writer %d\n", r, g);
        if
        :: old_id[g] = old_id[g] | BIT(r)
        :: changed_at != NEVER -> old_id[g] = old_id[g] & ~BIT(r)
        fi;
        arrived[g] = arrived[g] | BIT(r); waits[r] = g }
    :: d_step {
        waits[r] == g && !(cut[g] & BIT(r)) && (!MUST_READ_FIRST(g) || covered[g] & BIT(r)) ->
        if
        :: IS_STALE(g, r) ->
            printf("writer %d refuses request %d\n", g, r);
            arrived[g] = arrived[g] & ~BIT(r); covered[g] = covered[g] & ~BIT(r);
            will_cover[g] = will_cover[g] & ~BIT(r); waits[r] = NONE
        :: else ->
            printf("writer %d cuts request %d under entry %d\n", g, r, knows[g]);
            cut[g] = cut[g] | BIT(r); stamped_below[g] = stamped_below[g] | !KNOWS_CHANGE(g) << r
        fi }
#ifdef GUARDED_PUT
    :: d_step {
        cut[g] & ~landed[g] & BIT(r) && IS_OUTDATED(g, r) ->
        printf("the store turns request %d away\n", r); cut[g] = cut[g] & ~BIT(r); stamped_below[g] = stamped_below[g] & ~BIT(r) }
#endif
    :: d_step {
        cut[g] & ~landed[g] & BIT(r) && g == open && !IS_OUTDATED(g, r) ->
        printf("request %d lands in generation %d\n", r, g);
        DEMAND(!(saved & BIT(r)), applied_twice);
#if defined(DROP)
        DEMAND(!(later & old_id[g] & BIT(r)), line_torn);
#elif defined(RENAME)
        DEMAND(!(later & old_id[g] & BIT(r)), stored_under_wrong_name);
#endif
        landed[g] = landed[g] | BIT(r); saved = saved | BIT(r) }
    :: d_step { waits[r] == g && landed[g] & BIT(r) && MAY_ANSWER(g, r) && !CONFLICTS(g, r) -> acknowledge(g, r) }
#ifdef RESEND
    :: d_step { waits[r] == g && landed[g] & BIT(r) && CONFLICTS(g, r) -> printf("request %d is free\n", r); waits[r] = NONE }
#endif
    :: d_step { /* It is looked for in the generation that has ended. */
        waits[r] == g && g < open && landed[g] & BIT(r) && !MAY_HAVE_CONFLICTED(g, r) -> acknowledge(g, r) }
    :: d_step { waits[r] == g && g < open && !(landed[g] & BIT(r)) -> waits[r] = NONE }
    fi
}

inline writer(g) {
    if
    :: request(g, 0) :: request(g, 1)
    :: d_step { g <= open && knows[g] < tail -> knows[g]++; printf("writer %d learns entry %d\n", g, knows[g]) }
    :: d_step { /* At worst a read shows the tail as it was when the read began. */
        reads[g] == NONE && arrived[g] & ~covered[g] ->
        printf("writer %d begins a read\n", g); reads[g] = tail; will_cover[g] = arrived[g] }
    :: d_step {
        reads[g] != NONE && knows[g] >= reads[g] ->
        printf("writer %d ends its read\n", g);
#ifdef SHARED_READ
        will_cover[g] = arrived[g];
#endif
        covered[g] = covered[g] | will_cover[g]; reads[g] = NONE; will_cover[g] = 0 }
    fi
}

#if defined(NOTICE) && defined(NO_CONFIRMATION)
#define MAY_CHANGE (noticed_at != NEVER)
#elif defined(NOTICE)
#define MAY_CHANGE confirmed
#else
#define MAY_CHANGE true
#endif
#if defined(ANNOUNCE) && !defined(EVICT)
#define MAY_ACKNOWLEDGE KNOWS_CHANGE(open)
#else
#define MAY_ACKNOWLEDGE (changed_at != NEVER)
#endif
#if defined(ONLY_ACKED)
#define MAY_SHOW false
#elif defined(TELL) && !defined(EVICT)
#define MAY_SHOW KNOWS_CHANGE(open)
#else
#define MAY_SHOW (changed_at != NEVER)
#endif

active proctype cluster() {
    do
    :: writer(0) :: writer(1)
    :: d_step { open < GENERATIONS - 1 -> printf("generation %d ends\n", open); tail++; open++; knows[open] = tail }
#ifdef NOTICE
    :: d_step { noticed_at == NEVER -> printf("notice is given\n"); tail++; noticed_at = tail }
    :: d_step { !confirmed && knows[open] >= noticed_at -> printf("the writer confirms the notice\n"); confirmed = 1 }
#endif
    :: d_step { changed_at == NEVER && MAY_CHANGE -> printf("the change is committed\n"); tail++; changed_at = tail }
    :: d_step { !observed && MAY_ACKNOWLEDGE -> printf("the change is acknowledged\n"); observed = 1 }
    :: d_step { !observed && MAY_SHOW -> printf("a query shows the change\n"); observed = 1 }
    od
}
