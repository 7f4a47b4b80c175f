# A seat passed while another member was far behind

Script: `tests/bugs/store/bug_seat_passes_with_a_member_far_behind.py`. Found by an independent test of the blob store, before this round's fixes.

**How it showed.** Processes 3 and 5 acknowledged 200 puts while 4 was cut off. Process 5 was retired, and 3 lost its disk. The group asked
for `--accept-loss`, the puts were gone, and 5, which had held them all along, deleted its files.

**Cause.** A change of seats was run as the replacement of a lost disk. That used up the one fault that a group can bear.

## The design

The former holder is a *witness* until the change ends (`group/survey.rs`). It has no vote.

- It keeps its replica open, and opens it again after a restart.
- A replica that starts during the change hears it after the two other seats. Its log counts towards the floor. It cannot lead, so a log
  that only it has is copied from it by the code that mends logs.
- It need not be heard if the newcomer's log has an entry of the leader that the newcomer follows, or if both other seats answer a trial
  vote for the latest log in the survey, which they do only when they have recovered and miss nothing beyond it. So a dead process can
  still be retired, also across a power cut.
- A newcomer that has never had a say takes the witness's vote and log, and then needs only one other seat's answer.
- The newcomer does not count as a second forgetful disk while the witness remembers.
- The change ends when the newcomer, and every other staying replica that is up, has caught up and has every body now.

No message or file is new. The trial vote was chosen because 0.4.0 and 0.5.0 answer it in just this way.

## What was tried or weighed

- **The model found a hole in the first build,** which had passed all five scripts. The newcomer hears A. A comes back on an old disk, has
  forgotten the change, recovers with B and the former holder, who have not heard of it, and takes a put with the former holder. Only then
  does B answer. A survey now has two rounds, so that B knows before A's answer counts (`NO_SECOND_ROUND`).
- A fresh check that both staying replicas are current, before the change begins, is stale one put later. It would also have made the
  scripts pass without ever reaching the witness. It is kept only where there is no witness: see below.
- Handing the witness's vote to any newcomer is wrong, since that may have had a say already and have lost its disk (`NO_FIRST_TIME`).

## Cost and limits

- A start takes one more round trip.
- If the witness is down and a replica restarts before the newcomer has the log, the group waits for the witness or its replacement.
- A replica that runs 0.4.0 or 0.5.0 does not ask the witness, so a mixed group is as safe as that release, and no safer.
- A change names one former holder. If the newcomer is itself retired, it now finishes first. If it is down or full, its seat passes once both
  other replicas have applied what either had a moment before. A put that it acknowledges after that check is on one other disk only.
- If the newcomer's disk and one other are both emptied during a change, the group goes on without asking for `--accept-loss`.

## Tests

The script; `models/seats.pml`, which fails with the old rule (`NO_WITNESS`) and without each of five others; and
`every_key_is_linearizable_while_seats_pass_and_disks_are_spoiled` in `crates/store/tests/store/moving.rs`.
