/* The blob store: a seat of a group of three passes from the former holder F to the newcomer N, while A and B stay.
 * One put is acknowledged by any two, so the third may lag. Any process may restart, or fail to answer, at any time, and
 * one comes back on an old disk. Ballots are left out: an election deposes the leader before it.
 *
 * NO_WITNESS      a survey asks only the seats, as releases 0.4.0 and 0.5.0 do
 * NO_WITNESS_LAST the witness is asked before the seats
 * NO_SECOND_ROUND each seat is asked once, so one may have forgotten its answer before the other hears of the change
 * NO_FIRST_TIME   a newcomer inherits from the witness although it may have had a say before
 * NO_SURE_WITNESS a witness hands its seat over although it has not recovered
 * NO_CATCHING_UP  the witness deletes its files before the newcomer has caught up
 * SHOW_INHERITED  demands that the newcomer never leads without B having heard of the change, to prove that it does
 */

#define A 0
#define B 1
#define F 2
#define N 3
#define NOBODY 4

bit acked_write_lost = 1, was_reached = 1;
#define DEMAND(condition, failure) if :: !(condition) -> assert(!failure) :: else fi

/* On each disk: the put, and how far the change has got: 0 not begun, 1 under way, 2 ended. */
bit has[4], taken_over;
byte knows[4];
/* In each memory. `asked` has a bit for each process that has answered the survey under way, and four
 * places higher one for its answer in the first round. */
bit recovered[4], floor[4], first_time = 1;
byte asked[4];
byte leader = NOBODY, change;
bit acked, spoiled;

#define SEATED(i, view) (i < F || (i == F) == (view == 0))
#define VOTES(i) (recovered[i] && SEATED(i, knows[i]))
#define PAIR(i, j) (i != j && VOTES(i) && VOTES(j) && SEATED(i, knows[j]) && SEATED(j, knows[i]))
#define SEATS(i) ((knows[i] -> 11 : 7) & ~(1 << i))
#define HEARD_SEATS(i) ((asked[i] & SEATS(i)) == SEATS(i))
#define SURVEYS(i) (!recovered[i] && SEATED(i, knows[i]))
#define VOUCHES(j, i) (j == i || recovered[j] && floor[j] <= (floor[i] | has[i]))

#ifdef NO_WITNESS_LAST
#define MAY_ASK_WITNESS(i) (knows[F] < 2)
#else
#define MAY_ASK_WITNESS(i) (knows[F] < 2 && HEARD_SEATS(i))
#endif
/* Only the newcomer needs two rounds, which keeps the model small. */
#ifdef NO_SECOND_ROUND
#define IS_SECOND_ROUND(i) true
#else
#define IS_SECOND_ROUND(i) (i != N || asked[N] >> 4 == 3)
#endif
#ifdef NO_FIRST_TIME
#define IS_FIRST true
#else
#define IS_FIRST first_time
#endif
#ifdef NO_SURE_WITNESS
#define IS_SURE true
#else
#define IS_SURE (recovered[F] && has[F] >= floor[F])
#endif

inline learn(i, view) {
    if
    :: view > knows[i] ->
        if :: !knows[i] -> asked[i] = 0; if :: leader == i -> leader = NOBODY :: else fi :: else fi;
        knows[i] = view;
        if :: i == F && view == 2 -> has[F] = 0; printf("F deletes its files\n") :: else fi
    :: else
    fi
}

inline hear(i, j) { asked[i] = asked[i] | 1 << j; floor[i] = floor[i] | has[j]; printf("%d hears %d\n", i, j) }

inline recover(i) { recovered[i] = 1; asked[i] = 0; floor[i] = floor[i] | has[i]; printf("%d has recovered\n", i) }

inline restart(i) {
    recovered[i] = 0; asked[i] = 0; floor[i] = 0;
    if :: leader == i -> leader = NOBODY :: else fi;
    if :: i == N -> first_time = 0 :: else fi;
    printf("%d restarts\n", i)
}

inline between(i, j) {
    if
    :: d_step {
           PAIR(i, j) && has[i] >= has[j] && has[i] >= floor[i] && has[i] >= floor[j] -> leader = i;
           printf("%d is elected by %d\n", i, j); DEMAND(has[i] || !acked, acked_write_lost);
#ifdef SHOW_INHERITED
           DEMAND(i != N || knows[B], was_reached)
#endif
       }
    :: d_step { leader == i && PAIR(i, j) && !acked -> has[i] = 1; has[j] = 1; acked = 1; printf("%d and %d take the put\n", i, j) }
    :: d_step { leader == i && PAIR(i, j) -> has[j] = has[i]; taken_over = taken_over || j == N; printf("%d catches up\n", j) }
    /* A greeting comes before any question, so both know the same of the change. */
    :: d_step { i == N && SURVEYS(i) && SEATED(j, knows[i]) && knows[i] == knows[j] -> asked[i] = asked[i] | 16 << j }
    :: d_step { SURVEYS(i) && SEATED(j, knows[i]) && knows[i] == knows[j] && IS_SECOND_ROUND(i) -> hear(i, j) }
    fi
}

inline alone(i) {
    if
    :: d_step { knows[i] < change -> learn(i, change); printf("%d learns of step %d\n", i, change) }
    :: d_step { restart(i) }
    :: d_step { !spoiled -> spoiled = 1; restart(i); has[i] = 0; knows[i] = 0; taken_over = taken_over && i != N; printf("on an old disk\n") }
#ifdef NO_WITNESS
    :: d_step { SURVEYS(i) && HEARD_SEATS(i) -> recover(i) }
#else
    :: d_step { SURVEYS(i) && HEARD_SEATS(i) && (knows[i] != 1 || asked[i] & 1 << F) -> recover(i) }
    :: d_step { SURVEYS(i) && HEARD_SEATS(i) && knows[i] == 1 && VOUCHES(A, i) && VOUCHES(B, i) && VOUCHES(N, i) -> recover(i) }
    :: d_step { SURVEYS(i) && HEARD_SEATS(i) && knows[i] == 1 && taken_over -> floor[i] = floor[i] | has[N]; recover(i) }
#endif
#ifndef NO_WITNESS
    :: d_step { SURVEYS(i) && knows[i] == 1 && MAY_ASK_WITNESS(i) -> hear(i, F); has[i] = has[i] | has[F] }
#endif
    fi
}

init {
    d_step { recovered[A] = 1; recovered[B] = 1; recovered[F] = 1 };
    do
    :: between(A, B) :: between(A, F) :: between(A, N) :: between(B, A) :: between(B, F) :: between(B, N)
    :: between(F, A) :: between(F, B) :: between(N, A) :: between(N, B)
    :: alone(A) :: alone(B) :: alone(F) :: alone(N)
    :: d_step { change == 0 -> change = 1; printf("the change begins\n") }
#ifdef NO_CATCHING_UP
    :: d_step { change == 1 && recovered[N] -> change = 2; printf("the change ends\n") }
#else
    :: d_step { change == 1 && leader != NOBODY && recovered[N] && taken_over && has[N] >= floor[N] -> change = 2; printf("the change ends\n") }
#endif
#ifndef NO_WITNESS
    :: d_step { SURVEYS(N) && knows[N] == 1 && knows[F] == 1 && (asked[N] >> 4) && IS_FIRST && IS_SURE -> hear(N, F); has[N] = has[N] | has[F]; recover(N) }
#endif
    od
}
