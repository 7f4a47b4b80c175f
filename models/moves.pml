/* A shard's writes move from stream to stream, as they do when it changes its home.
 *
 * Each stream is one indivisible append, which is what stream.pml shows it to be. A move is the one catalog entry that
 * ends a generation and routes the shard elsewhere. Owners and manifests say how far they have come by one position, a
 * stream and a slot, and compare positions as numbers. Any owner may die, and the next starts from the manifest.
 *
 * The shard starts in stream 1. Stream 0 is that of an older home.
 * NO_... takes one rule out. SHOW_... demands that a state is never reached, to prove that it is.
 */

#define STREAMS 4
#define WRITES 3
#define STRIDE (WRITES + 1)
#define AT(stream, slot) ((stream) * STRIDE + (slot))
#define STREAM(p) ((p) / STRIDE)
#define SLOT(p) ((p) % STRIDE)
#define MOST(a, b) ((a) > (b) -> (a) : (b))

bit acked_write_lost = 1, was_reached = 1;
#define DEMAND(condition, failure) if :: !(condition) -> assert(!failure) :: else fi

byte route = 1, left_at[STREAMS], floor[STREAMS]; /* The catalog. A stream is in the route while floor < left_at. */
byte end[STREAMS], row[STREAMS * STRIDE];         /* The streams. Writes are numbered from 1. */
byte watermark, flushed;                          /* The manifest: a position, and the last write before it. */
byte cursor, applied;                             /* The same of the owner. */
byte reported;                                    /* What the writers have heard of the watermark. */
byte acked;                                       /* Only the checks read this. */

#define HAS_MORE(s) (MOST(cursor, AT(s, floor[s])) < AT(s, left_at[s]))
#ifdef NO_EARLIER_STREAMS
#define NEXT route
#else
#define NEXT (HAS_MORE(0) -> 0 : (HAS_MORE(1) -> 1 : (HAS_MORE(2) -> 2 : (HAS_MORE(3) -> 3 : route))))
#endif
#define SKIPPED MOST(cursor, AT(NEXT, floor[NEXT]))
#ifdef NO_NEWER_STREAM
#define MAY_TAKE(s) ((s) != route)
#else
#define MAY_TAKE(s) ((s) > route)
#endif

inline move(s) {
    d_step { MAY_TAKE(s) -> printf("the shard goes to stream %d\n", s); left_at[route] = end[route]; route = s }
}

inline trim(s) {
    d_step { floor[s] < end[s] && AT(s, floor[s]) < reported -> printf("stream %d loses slot %d\n", s, floor[s]); floor[s]++ }
}

active proctype cluster() {
    do
    :: d_step {
        acked < WRITES -> acked++; printf("write %d is saved in stream %d\n", acked, route);
        row[AT(route, end[route])] = acked; end[route]++ }
    :: move(0) :: move(1) :: move(2) :: move(3)
    :: trim(0) :: trim(1) :: trim(2) :: trim(3)
    :: d_step { cursor < SKIPPED -> cursor = SKIPPED; printf("the owner goes on in stream %d\n", STREAM(cursor)) }
    :: d_step {
        cursor == SKIPPED && SLOT(cursor) < end[STREAM(cursor)] ->
        printf("the owner applies write %d\n", row[cursor]);
        DEMAND(row[cursor] == applied + 1, acked_write_lost); applied++; cursor++ }
    :: d_step { watermark < cursor -> printf("the owner flushes\n"); watermark = cursor; flushed = applied }
    :: d_step { reported < watermark -> printf("the writers hear of that\n"); reported = watermark }
    :: d_step { printf("a new owner claims the shard\n"); cursor = watermark; applied = flushed }
    :: d_step { /* A query, which has its mark from the stream that its tail names. */
        cursor >= AT(route, end[route]) ->
        DEMAND(applied == acked, acked_write_lost);
#ifdef SHOW_THREE_STREAMS
        DEMAND(!(end[1] && end[2] && end[3] && !flushed), was_reached);
#endif
        skip }
    od
}
