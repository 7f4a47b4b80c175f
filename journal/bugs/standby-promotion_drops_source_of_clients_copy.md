# A promotion destroyed rows that a client had copied and then erased

Found by a model's reading of [withdrawals](../withdrawals.md), before any release had it. A client reads rows, writes them under another name, and erases the old ones with `--now`.
A standby that lacked the copy made the erasure at its promotion, and had neither. Such writes look like any others, so no rule can tell a move from an erasure.

## Options

| Option | Against |
|---|---|
| Keep and show whatever was erased after a write that the standby lacks | On a busy cluster that is everything, so erased rows show again at each promotion |
| Keep the standby's veil at the promoted site | It is stamped above all rows, so it would hide later writes too. Every owner, the feed and 0.8.1 would have to know it |
| Copy the cut's databases aside before the entry | A promotion would take hours for a large one, and room |
| Freeze the cut in the bucket, and spare its segments | It covers every kind of erasure for good, but each place that deletes a segment needs a new rule under the level. Not built |
| **Make each erasure in its undoable form** | Deletes and periods last only for the undo window, since the past cannot be kept for ever |

The first wrong guess was that the two promises exclude each other. Readers must not *see* the rows, and the site must *have* them, and the catalog already had records for both at once.

## The fix

A drop is hidden until the year 2200. `rejoin` destroys it once the stranded rows are merged. A delete or a period can be taken back for `--undo-window`, and then is final by itself.
The feed shows the rows before an undoable erasure, so a cursor that has rows from before such a promotion ahead of it gets 410.
A full standby again frees no database while the primary has a new one, as in 0.8.1. One that it has freed is dropped for good, also if a round that began earlier has brought another cut since:
the first attempt missed that, and `undrop` gave a database without segments.

It costs the space of the hidden rows, and an erasure that is late by up to a day, or for a drop until somebody acts. A full standby [can still lose](../bugs/standby-full_standby_frees_source_of_clients_copy.md) such a database.

Tests: its script, and `a_veil_and_a_promotion_take_just_what_the_primary_has_taken_for_good`.
