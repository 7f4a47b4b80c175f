# Two of three did not serve after a clean restart

Script: `tests/bugs/store/bug_store_stops_with_two_of_three.py`. Found by an independent test of the store, before this round's fixes.

**How it showed.** With one process dead, another was stopped by SIGTERM and started again. Every request got 503 until the dead one was back.

**Cause.** After every start a replica must hear both others, since its disk may be an old copy.

**Fix.** A replica that stops first ends its say, and then leaves word of its ballot, its last entry and its roster with exactly one other, which keeps that
in memory (`group/parting.rs`). At the next start that keeper's account is survey enough, if the disk stands just there.

**Why it is safe.** A disk that has the word's ballot and last entry has forgotten nothing that the stopped run did. So it is enough that no other run has had a
say in between. A run gets one by a survey of both others or by claiming the word, and both pass through the keeper, which then forgets it. So does a keeper
that restarts. A newcomer to a seat needs neither, so no word counts while a seat passes, or if the seats or members have changed. Three details matter:

- With two keepers, one run could claim at the first, and an old copy later at the second.
- Word that is delayed could arrive after a later run's survey. It bears a ticket that the keeper changes whenever it forgets.
- Older binaries survey at every start, so a run of one in between is noticed too.

`models/restarts.pml` checks the word with one keeper, but not its delay.

**After a crash the disks alone allow no fix** (but [shared memory does](../store-heals-itself.md)). Let A survive, B restart and C be away. In one history B crashed with its disk current. In the other B and C
acknowledged a put that A had not yet received, and B's disk was then put back to before it. A and B hold the same bytes in both, so serving in the first
loses a put in the second. There the group waits, as before.

**Cost.** Two round trips at a stop and one at a start. Nothing is stored, so there is no new level. A peer of 0.6.0 or earlier closes the link on the
three new questions, logs that, and vouches for nobody. If both others ran at the stop and the keeper is the one that then dies, the group waits.

**Tests.** The script; `two_of_three_serve_after_a_clean_stop_but_not_with_a_copy_from_an_earlier_one` in `crates/store/tests/store/disks.rs`; a unit test
of the ticket.
