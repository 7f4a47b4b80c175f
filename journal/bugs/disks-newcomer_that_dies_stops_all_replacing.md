# A newcomer that died stopped all replacing

Script: `tests/bugs/disks/bug_newcomer_that_dies_stops_all_replacing.py`. Found by an independent tester of the bundled store.

**How it showed.** No seat passed any more, and `stores retire` never ended.

**Cause.** The only process that could take the seat was the witness, which was unfit since it had the group's files.

**Fix.** The seat can pass back to the witness. That recovers as on any old disk, and the dead newcomer is the witness in turn, so older releases see an ordinary change. A newcomer whose disk fills is treated as a dead one.

**Cost.** None.

**Tests.** The script, and `a_dead_newcomers_seat_goes_back_to_the_witness_even_if_that_is_leaving`.
