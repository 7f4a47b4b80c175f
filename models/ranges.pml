/* A shard is split and merged again, with no flush, while its stream is written and trimmed.
 *
 * The stream is one indivisible append, which is what stream.pml shows it to be. Each slot holds a row of one of two
 * series. Shard WHOLE holds both, then LEFT and RIGHT one each, then MERGED both. Each has an owner, which may pause
 * or die between any two steps and need never hear that its shard is gone.
 *
 * NO_... takes one rule out. SHOW_... demands that a state is never reached, to prove that it is.
 */

#ifndef SLOTS
#define SLOTS 3
#endif
#define BIT(i) (1 << (i))
#define NONE 255

#define WHOLE 0
#define LEFT 1
#define RIGHT 2
#define MERGED 3
#define STAGE(s) (((s) + 1) / 2)
#define HOLDS(s, k) ((s) != RIGHT - (k))
#define PARENT(s, k) ((s) == MERGED -> LEFT + (k) : WHOLE)
#define AT(s, k) ((s) * 2 + (k))

bit acked_write_lost = 1, applied_twice = 1, was_reached = 1;
#define DEMAND(condition, failure) if :: !(condition) -> assert(!failure) :: else fi

byte stage, floor;      /* The catalog. */
byte end, series_of;    /* The stream: its length, and one bit for each slot. */
byte reported[2];       /* For each series, as the stream's writer has heard it. */
byte written = BIT(WHOLE), sealed, segments[8], watermark[8]; /* The manifests. Rows are sets of slots. */
byte cursor[4] = NONE, rows[8], from[8];                      /* The owners. */
byte truth[2];                                                /* Only the checks read this. */

#define SERIES(p) (series_of >> (p) & 1)
#define LEAST(a, b) ((a) < (b) -> (a) : (b))
#define MOST(a, b) ((a) > (b) -> (a) : (b))

#ifdef NO_SEAL_OF_PARENT
#define IS_FINAL(s) (written & BIT(s))
#else
#define IS_FINAL(s) (sealed & BIT(s))
#endif
#if defined(NO_RANGED_WATERMARK_LEAST)
#define INHERITED(s, k) LEAST(watermark[AT(PARENT(s, 0), 0)], watermark[AT(PARENT(s, 1), 1)])
#elif defined(NO_RANGED_WATERMARK_MOST)
#define INHERITED(s, k) MOST(watermark[AT(PARENT(s, 0), 0)], watermark[AT(PARENT(s, 1), 1)])
#else
#define INHERITED(s, k) watermark[AT(PARENT(s, k), k)]
#endif
#ifdef NO_WATERMARK_ONLY_RISES
#define FLUSHED(s, k) cursor[s]
#else /* A merged shard may flush while it still reads slots that one of its parents had flushed. */
#define FLUSHED(s, k) MOST(cursor[s], from[AT(s, k)])
#endif
#ifdef NO_REPORT_FOR_OWN_RANGE
#define REPORTS(s, k) true
#else
#define REPORTS(s, k) HOLDS(s, k)
#endif

inline inherit(s, k) {
    if :: HOLDS(s, k) -> segments[AT(s, k)] = segments[AT(PARENT(s, k), k)]; watermark[AT(s, k)] = INHERITED(s, k) :: else fi
}

inline load(s, k) {
    if
    :: HOLDS(s, k) ->
        rows[AT(s, k)] = segments[AT(s, k)]; from[AT(s, k)] = watermark[AT(s, k)];
        cursor[s] = LEAST(cursor[s], from[AT(s, k)])
    :: else
    fi
}

inline flush(s, k) {
    if :: HOLDS(s, k) -> segments[AT(s, k)] = rows[AT(s, k)]; watermark[AT(s, k)] = FLUSHED(s, k) :: else fi;
    if :: REPORTS(s, k) -> reported[k] = MOST(reported[k], cursor[s]) :: else fi
}

#define HERE AT(s, SERIES(cursor[s]))

inline shard(s) {
    if
    :: d_step { /* By its owner, or by an heir if that never got so far. */
        STAGE(s) <= stage && !(written & BIT(s)) && IS_FINAL(PARENT(s, 0)) && IS_FINAL(PARENT(s, 1)) ->
        printf("shard %d inherits its manifest\n", s); inherit(s, 0); inherit(s, 1); written = written | BIT(s) }
#ifndef NO_SEAL_OF_PARENT
    :: d_step { STAGE(s) < stage && written & ~sealed & BIT(s) -> printf("shard %d is sealed\n", s); sealed = sealed | BIT(s) }
#endif
    :: d_step { /* The first owner, or a new one after a crash. */
        written & ~sealed & BIT(s) -> printf("an owner claims shard %d\n", s); cursor[s] = NONE; load(s, 0); load(s, 1) }
    :: d_step {
        cursor[s] < end && cursor[s] >= floor ->
        printf("shard %d reads slot %d\n", s, cursor[s]);
        if
        :: HOLDS(s, SERIES(cursor[s])) && cursor[s] >= from[HERE] ->
            DEMAND(!(rows[HERE] & BIT(cursor[s])), applied_twice); rows[HERE] = rows[HERE] | BIT(cursor[s])
        :: else
        fi;
        cursor[s]++ }
    :: d_step { cursor[s] < floor && STAGE(s) == stage -> printf("shard %d passes over slot %d\n", s, cursor[s]); cursor[s]++ }
    :: d_step { cursor[s] != NONE && !(sealed & BIT(s)) -> printf("shard %d flushes\n", s); flush(s, 0); flush(s, 1) }
    :: d_step { /* A query, to the shard that its tail names. */
        cursor[s] == end && STAGE(s) == stage ->
        DEMAND(!HOLDS(s, 0) || rows[AT(s, 0)] == truth[0], acked_write_lost);
        DEMAND(!HOLDS(s, 1) || rows[AT(s, 1)] == truth[1], acked_write_lost);
#ifdef SHOW_UNEVEN_MERGE
        DEMAND(!(s == MERGED && floor && from[AT(s, 0)] > from[AT(s, 1)] + 1), was_reached);
#endif
        skip }
    fi
}

inline write(k) {
    d_step {
        end < SLOTS -> printf("slot %d holds a row of series %d\n", end, k);
        series_of = series_of | k << end; truth[k] = truth[k] | BIT(end); end++ }
}

active proctype cluster() {
    do
    :: shard(WHOLE) :: shard(LEFT) :: shard(RIGHT) :: shard(MERGED) :: write(0) :: write(1)
    :: d_step { stage < STAGE(MERGED) -> stage++; printf("the catalog reaches stage %d\n", stage) }
    :: d_step { floor < end && floor < reported[SERIES(floor)] -> printf("slot %d is deleted\n", floor); floor++ }
    od
}
