/* The blob store: one replica stops, crashes or loses power, and starts again on either of two machines, on its own disk
 * or on any older copy. It may have a say after hearing just one of its two peers, by its parting word or by its memo.
 * The peers may restart at any time. A number stands for the ballot and the end of the log.
 *
 * NO_MEMO_STANDING the disk is not compared with the memo
 * NO_MEMO_TICKET   no peer is asked whether another run has surveyed it
 * NO_MEMO_REMOVAL  a clean stop leaves the memo behind
 * NO_WORD_ONCE     a keeper keeps the word after a claim
 * SHOW_RESUMED     demands that no memo is ever enough, to prove that one is
 */

#define NONE 255

bit acked_write_lost = 1, was_reached = 1;
#define DEMAND(condition, failure) if :: !(condition) -> assert(!failure) :: else fi

byte acked, disk;
bit runs, machine;
/* In each peer's memory. */
byte word[2] = NONE;
/* In each machine's: the memo, and a bit for each peer whose present ticket is in it. */
byte memo[2] = NONE, tickets[2];

#define FORGET(peer) word[peer] = NONE; tickets[0] = tickets[0] & ~(1 << peer); tickets[1] = tickets[1] & ~(1 << peer)
#define BEGIN runs = 1; memo[machine] = NONE; tickets[machine] = 0

#ifdef NO_MEMO_STANDING
#define REACHES true
#else
#define REACHES (disk >= memo[machine])
#endif
#ifdef NO_MEMO_TICKET
#define BEARS_OUT(peer) true
#else
#define BEARS_OUT(peer) (tickets[machine] & 1 << peer)
#endif

init {
    bit peer;
    do
    :: peer = !peer
    :: d_step { FORGET(peer) }
    :: d_step { runs && acked < 3 -> acked++; disk = acked; if :: memo[machine] != NONE -> memo[machine] = disk :: else fi }
    :: d_step { runs -> memo[machine] = disk; tickets[machine] = tickets[machine] | 1 << peer }
    :: d_step { runs -> runs = 0 }
    :: d_step {
        runs -> runs = 0; word[peer] = disk;
#ifndef NO_MEMO_REMOVAL
        memo[machine] = NONE
#endif
    }
    :: d_step { !runs -> memo[machine] = NONE }
    :: d_step { !runs -> machine = !machine }
    :: d_step { !runs && disk > 0 -> disk-- }
    /* A survey of both peers makes up for whatever the disk lacks. */
    :: d_step { !runs -> FORGET(0); FORGET(1); disk = acked; BEGIN }
    :: d_step {
        !runs && word[peer] == disk -> DEMAND(disk == acked, acked_write_lost);
#ifndef NO_WORD_ONCE
        FORGET(peer);
#endif
        BEGIN
    }
    :: d_step {
        !runs && memo[machine] != NONE && REACHES && BEARS_OUT(peer) -> DEMAND(disk == acked, acked_write_lost);
#ifdef SHOW_RESUMED
        DEMAND(false, was_reached);
#endif
        FORGET(peer); BEGIN
    }
    od
}
