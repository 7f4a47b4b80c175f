/* The blob store: one replica stops, crashes or loses power, and starts again on either of two machines, on its own disk
 * or on any older copy, even while its forerunner still runs. It may have a say after hearing just one of its two peers:
 * by its parting word, by its memo, or on the operator's word. Its seat may pass to a newcomer, and back.
 * The peers may restart at any time. A number stands for the ballot and the end of the log.
 *
 * NO_MEMO_STANDING the disk is not compared with the memo
 * NO_MEMO_TICKET   no peer is asked whether another run has surveyed it
 * NO_MEMO_REMOVAL  a clean stop leaves the memo behind
 * NO_MEMO_FLOOR    the memo lacks the floor that the disk has yet to reach
 * NO_MARK_FLOOR    the disk lacks it
 * NO_MEMO_STRIKE   a witness keeps the tickets in its memo
 * NO_WORD_ONCE     a keeper keeps the word after a claim
 * NO_HEARSAY       a peer that returns is not told of a run that started without it
 * NO_RUNS          a peer listens to any process in the seat
 * ONE_HOLDER       the seat stays, and no forerunner runs on
 * SHOW_RESUMED     demands that no memo is ever enough, to prove that one is
 */

#define NONE 255

bit acked_write_lost = 1, two_majorities = 1, was_reached = 1;
#define DEMAND(condition, failure) if :: !(condition) -> assert(!failure) :: else fi
#define MAX(a, b) (a > b -> a : b)

/* What was acknowledged in the seat, what the disk has, the floor in its mark, and the floor of the run. */
byte acked, disk, marked, floor;
bit runs, machine, seated = 1;
/* In each peer's memory. */
byte word[2] = NONE;
/* In each machine's: the memo, its floor, and a bit for each peer whose present ticket is in it. */
byte memo[2] = NONE, memo_floor[2], tickets[2];
/* A bit for each peer: it listens to a forerunner that still runs; it has been away since the operator gave word; it does
 * not know that the seat has passed. */
byte hears_original, away, unaware;

#define BIT(peer) (1 << peer)
#define FORGET(peer) word[peer] = NONE; tickets[0] = tickets[0] & ~BIT(peer); tickets[1] = tickets[1] & ~BIT(peer)
#define REMOVE_MEMO memo[machine] = NONE; memo_floor[machine] = 0; tickets[machine] = 0
#define END runs = 0; floor = 0

#ifdef NO_RUNS
#define CLAIM(peer) FORGET(peer)
#else
#define CLAIM(peer) FORGET(peer); hears_original = hears_original & ~BIT(peer)
#endif
#ifdef NO_MARK_FLOOR
#define MARK skip
#else
#define MARK marked = floor
#endif
#define BEGIN DEMAND(MAX(disk, floor) == acked, acked_write_lost); DEMAND(seated && !hears_original, two_majorities); \
    runs = 1; away = (away -> BIT(!peer) : 0); MARK; REMOVE_MEMO

#ifdef NO_MEMO_STANDING
#define REACHES true
#else
#define REACHES (disk >= memo[machine])
#endif
#ifdef NO_MEMO_TICKET
#define BEARS_OUT(peer) true
#else
#define BEARS_OUT(peer) (tickets[machine] & BIT(peer))
#endif
#ifdef ONE_HOLDER
#define MAY_GET_RIVAL false
#else
#define MAY_GET_RIVAL (!away)
#endif
#define ANSWERS(peer) (seated || unaware & BIT(peer))

init {
    bit peer;
    do
    :: peer = !peer
    :: d_step { FORGET(peer) }
    /* It takes an entry, and all before it. */
    :: d_step { runs && acked < 3 -> acked++; disk = acked; if :: memo[machine] != NONE -> memo[machine] = disk :: else fi }
    :: d_step {
        runs -> memo[machine] = disk; tickets[machine] = tickets[machine] | BIT(peer);
#ifndef NO_MEMO_FLOOR
        memo_floor[machine] = floor
#endif
    }
    :: d_step { runs -> END }
    :: d_step {
        runs && disk >= floor -> END; word[peer] = disk;
#ifndef NO_MEMO_REMOVAL
        REMOVE_MEMO
#endif
    }
    /* It is given up for dead, and goes on holding the lock on its memo. */
    :: d_step { runs && MAY_GET_RIVAL -> END; hears_original = 3; REMOVE_MEMO }
    /* A newcomer surveys both peers, or one and the witness. */
    :: d_step { seated && MAY_GET_RIVAL -> END; seated = 0; FORGET(0); FORGET(1) }
    :: d_step {
        runs && disk >= floor && MAY_GET_RIVAL -> END; seated = 0; FORGET(peer); unaware = BIT(!peer);
#ifndef NO_MEMO_STRIKE
        tickets[machine] = 0
#endif
    }
    :: d_step { !seated -> seated = 1; unaware = 0 }
    :: d_step { !runs -> REMOVE_MEMO }
    :: d_step { !runs -> machine = !machine }
    /* An older copy. After giving word, the operator starts none until the three are in touch. */
    :: d_step { !runs && !away -> marked = 0; if :: disk > 0 -> disk-- :: else fi }
    /* It comes back, and meets the replica or the other peer. */
    :: d_step {
        away & BIT(peer) -> away = away & ~BIT(peer);
#ifndef NO_HEARSAY
        FORGET(peer)
#endif
    }
    /* A survey of both peers tells it whatever the disk lacks. */
    :: d_step { !runs && seated -> CLAIM(0); CLAIM(1); floor = acked; BEGIN }
    :: d_step {
        !runs && ANSWERS(peer) && word[peer] == disk -> floor = marked;
#ifndef NO_WORD_ONCE
        CLAIM(peer);
#endif
        BEGIN
    }
    :: d_step {
        !runs && ANSWERS(peer) && memo[machine] != NONE && REACHES && BEARS_OUT(peer) ->
#ifdef SHOW_RESUMED
        DEMAND(false, was_reached);
#endif
        floor = MAX(marked, memo_floor[machine]); CLAIM(peer); BEGIN
    }
    /* It loses power, and the operator rightly says that it has the disk that it last ran on. */
    :: d_step { runs -> floor = marked; CLAIM(peer); away = away | BIT(!peer); BEGIN }
    /* The same after a clean stop, or after a crash on the other machine. */
    :: d_step { runs && disk >= floor -> word[!peer] = disk; floor = marked; CLAIM(peer); away = away | BIT(!peer); BEGIN }
    :: d_step { runs -> machine = !machine; floor = marked; CLAIM(peer); away = away | BIT(!peer); BEGIN }
    od
}
