/* Cuts, and a restore of one while the cluster goes on.
 *
 * A client writes one point of range 0 and then one of range 1, each after the last was acknowledged, and so on in turn.
 * One shard holds both ranges, on stream 0. With SPLIT it is split, and the upper heir goes to stream 1. With APART that
 * has happened already. Meanwhile a cut is committed, owners flush and compact under stale catalogs, writers pack and
 * trim, and with FAILURE a slot in flight is sealed out. With DELETE all rows are deleted, and that is retired.
 * With EXPIRE the horizon passes the cut and the janitor deletes what it can.
 *
 * The restore runs at any time after the cut, one read of the store at a time. If it commits, it must have exactly the
 * writes that are stamped below the cut and not deleted by then, and those must be a prefix of the client's.
 *
 * A set of writes is a bit mask. A manifest has one segment, so each flush is a compaction too.
 */
#ifndef WRITES
#define WRITES 2
#endif
#ifndef VERSIONS
#define VERSIONS 3
#endif
#define NONE 255
#define RANGE(w) ((w) % 2)
/* Shard 0 is the parent, and 1 and 2 are its heirs. */
#define ROWS_OF(s) (s == 0 -> 255 : (s == 1 -> 85 : 170))
#define STREAM_OF(s) (s == 2 -> 1 : 0)
#define LIVES(s, at) ((s == 0) == (split_at == NONE || at < split_at))
#define AT(i, j) (WRITES * (i) + (j))
#define V(s, v) (VERSIONS * (s) + (v))

/* The catalog. Each entry's sequence is kept, so any older catalog can be told. */
byte tail = 1, cut_at = NONE, delete_at = NONE, retired_at = NONE, horizon = 0;
#ifdef APART
byte split_at = 1;
#else
byte split_at = NONE;
#endif
byte floor[2], floor_at_cut[2];

/* The streams. A slot holds one write. */
byte settled[2], write_in[2 * WRITES], stamp[2 * WRITES], in_flight[2] = NONE, packed[2], deleted[2];
byte stamp_of[WRITES] = NONE;

/* Every version of each manifest. `until` is the label of one that is kept, and `marked` that of its segment. */
byte newest[3], rows[3 * VERSIONS], place[3 * VERSIONS], until[3 * VERSIONS], marked[3 * VERSIONS];
bool has_manifest[3], is_gone[3 * VERSIONS], is_purged[3];
byte made_under[3];

byte w;
bool lacks_an_object, is_no_prefix, is_another_state, was_reached;

inline leave_out_deleted(set, catalog) {
    for (w : 0 .. WRITES - 1) {
        set = (delete_at <= catalog && stamp_of[w] < delete_at -> set & ~(1 << w) : set)
    };
    w = 0
}

active proctype client() {
    byte next, stream;
    do
    :: next == WRITES -> break
    :: atomic { next < WRITES ->
        /* The writer reads the tail, after the batch has arrived. */
        stream = (RANGE(next) == 1 && split_at != NONE -> 1 : 0);
#ifdef NO_READ_OF_THE_TAIL
        in_flight[stream] = (stream == 1 -> 1 : tail)
#else
        in_flight[stream] = tail
#endif
        };
        if
        :: d_step {
            write_in[AT(stream, settled[stream])] = next; stamp[AT(stream, settled[stream])] = in_flight[stream];
            stamp_of[next] = in_flight[stream]; settled[stream]++; in_flight[stream] = NONE; next++ }
#ifdef FAILURE
        /* A seal takes the slot, the generation's end is committed, and the batch is sent again. */
        :: d_step { tail < 4 -> in_flight[stream] = NONE; tail++ }
#endif
        fi
    od
}

active proctype catalog() {
end:
    do
    :: d_step { cut_at == NONE -> tail++; cut_at = tail; floor_at_cut[0] = floor[0]; floor_at_cut[1] = floor[1] }
#ifdef SPLIT
    :: d_step { split_at == NONE -> tail++; split_at = tail }
#endif
#ifdef DELETE
    :: d_step { delete_at == NONE -> tail++; delete_at = tail }
    :: d_step { retired_at == NONE && (is_purged[0] || is_purged[1] && is_purged[2]) -> tail++; retired_at = tail }
#endif
#ifdef EXPIRE
    /* The horizon goes to the cut, or to a later one. */
    :: d_step { cut_at != NONE && horizon == 0 -> horizon = cut_at }
    :: d_step { cut_at != NONE && horizon <= cut_at -> tail++; horizon = tail }
#endif
    od
}

/* A place is a slot of stream 0, or WRITES more than one of stream 1. */
active [3] proctype owner() {
    byte shard = _pid - 2, known = 1, set, at;
end:
    do
    :: atomic { newest[shard] < VERSIONS - 1 && (shard == 0 -> split_at > 1 && !has_manifest[1] && !has_manifest[2] : split_at != NONE) ->
        if
        :: !has_manifest[shard] ->
            /* The first claim freezes the parent's manifest, and takes its own range of it. */
            rows[V(shard, 0)] = rows[V(0, newest[0])] & ROWS_OF(shard); place[V(shard, 0)] = place[V(0, newest[0])];
            has_manifest[shard] = true; known = (shard == 0 -> 1 : split_at)
        :: else
        fi;
        if
        :: known = tail
        :: skip
        fi;
        d_step {
            set = rows[V(shard, newest[shard])]; at = place[V(shard, newest[shard])];
            do
            :: at % WRITES < settled[at / WRITES % 2] && at / WRITES <= STREAM_OF(shard) ->
                set = set | (1 << write_in[at]) & ROWS_OF(shard);
#ifndef NO_CATCHING_UP
                known = (stamp[at] > known -> stamp[at] : known);
#endif
                at++
            :: shard == 2 && at < WRITES && at == settled[0] && in_flight[0] >= split_at -> at = WRITES
            :: else -> break
            od;
            leave_out_deleted(set, known);
            made_under[shard] = (delete_at <= known && in_flight[0] >= delete_at && in_flight[1] >= delete_at)
        };
        if
#ifndef NO_LASTING_TENURE
        :: !LIVES(shard, known) -> break
#endif
        :: else
        fi;
#ifndef NO_KEEPING_FIRST
        until[V(shard, newest[shard])] = known
#endif
        };
        atomic {
            if
            :: shard == 0 && (has_manifest[1] || has_manifest[2]) -> break
            :: else -> newest[shard]++; rows[V(shard, newest[shard])] = set; place[V(shard, newest[shard])] = at;
                is_purged[shard] = made_under[shard]; set = 0; at = 0;
#ifndef NO_KEEPING_FIRST
                known = (newest[shard] < VERSIONS - 1 -> known : 0)
#endif
            fi
        };
#if defined(NO_KEEPING_FIRST) || defined(EXPIRE)
        d_step {
#ifdef NO_KEEPING_FIRST
            until[V(shard, newest[shard] - 1)] = known;
#endif
#ifdef NO_MARKERS
            is_gone[V(shard, newest[shard] - 1)] = true;
#endif
            marked[V(shard, newest[shard] - 1)] = tail
        }
#endif
    od
}

#define FLUSHED(s) (has_manifest[s] -> place[V(s, newest[s])] : 0)
#define MAY_TRIM(t) (floor[t] < settled[t] && (split_at == NONE -> FLUSHED(0) > floor[0] : \
    FLUSHED(2) > AT(t, floor[t]) && (t == 1 || FLUSHED(1) > floor[0])))

active [2] proctype writer() {
    byte stream = _pid - 5;
end:
    do
    :: d_step { MAY_TRIM(stream) ->
#ifndef NO_PACKING
        packed[stream] = settled[stream];
#endif
        floor[stream]++; tail++; deleted[stream] = floor[stream] }
    od
}

#ifdef EXPIRE
active proctype janitor() {
    byte i;
end:
    do
    :: d_step { horizon > 0 ->
        for (i : 0 .. 3 * VERSIONS - 1) {
            until[i] = (until[i] < horizon -> 0 : until[i]);
            is_gone[i] = is_gone[i] || marked[i] > 0 && marked[i] < horizon
        };
        i = 0 }
    od
}
#endif

active proctype restore() {
    byte shard, version, i, at, found, wanted, used[3] = NONE;
    bool is_whole = true;
    cut_at != NONE;
    for (shard : 0 .. 2) {
        if
        :: atomic { LIVES(shard, cut_at) ->
            /* One that has no manifest yet takes its parent's. */
            version = (has_manifest[shard] -> V(shard, newest[shard]) : V(0, newest[0])) };
            d_step {
#ifndef NO_VERSIONS
                i = version - version % VERSIONS;
                do
                :: until[i] >= cut_at -> version = i; break
                :: until[i] < cut_at && i % VERSIONS < VERSIONS - 1 -> i++
                :: else -> break
                od;
#endif
                found = found | rows[version] & ROWS_OF(shard); used[shard] = version; at = place[version];
                i = 0; version = 0
            };
            d_step {
#ifndef NO_BARRIER
                in_flight[0] >= cut_at && in_flight[1] >= cut_at;
#endif
                for (i : 0 .. 2 * WRITES - 1) {
                    if
                    :: i >= at && i % WRITES >= floor_at_cut[i / WRITES] && i % WRITES < settled[i / WRITES] && stamp[i] < cut_at ->
                        is_whole = is_whole && (i % WRITES >= deleted[i / WRITES] || i % WRITES < packed[i / WRITES]);
                        found = found | (1 << write_in[i]) & ROWS_OF(shard)
                    :: else
                    fi
                };
                i = 0; at = 0
            }
        :: else
        fi
    };
    /* The graft's commit. */
    atomic {
        if
#ifndef NO_CHECK_OF_THE_HORIZON
        :: horizon > cut_at -> goto refused
#endif
        :: else
        fi;
        for (i : 0 .. 2) { is_whole = is_whole && (used[i] == NONE || !is_gone[used[i]]) };
        lacks_an_object = !is_whole;
        assert(!lacks_an_object)
    };
    /* It is judged once all writes have their stamps. */
    d_step {
        stamp_of[WRITES - 1] != NONE;
        for (i : 0 .. WRITES - 1) { wanted = (stamp_of[i] < cut_at -> wanted | 1 << i : wanted) };
        is_no_prefix = (wanted & (wanted + 1)) != 0;
        assert(!is_no_prefix);
        leave_out_deleted(wanted, cut_at);
        /* The copy gets the deletions that were in force at the cut. */
        i = (retired_at > cut_at -> cut_at : 0);
        leave_out_deleted(found, i);
        is_another_state = found != wanted;
        assert(!is_another_state);
#ifdef SHOW_RESTORE
        was_reached = found == 1 && deleted[0] > 0 && newest[1] > 0 && split_at > cut_at;
        assert(!was_reached)
#endif
    };
refused:
    skip
}
