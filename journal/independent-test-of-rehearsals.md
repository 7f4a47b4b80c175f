# An independent test of the manual, forks and rehearsals

A tester who had written none of it went from the README to a rolled cluster, and then tried to break [forks and rehearsals](forks.md).
The programs were the released 0.8.1 and a release build of 0.9.0 (9e40b552), as separate processes on one busy machine. The fixes were checked on a debug build of b4957df6.
The largest table had 900,000 rows.

## The manual

The tutorial ran as written. A 0.8.1 cluster of three store processes and three nodes was then set up by hand, rehearsed, rolled, finalized, lowered and rolled back.
The tester had read the code of forks before that roll, but not the code of lowering.

| Stumble | Mended |
|---|---|
| Setting up never said how a command finds the cluster, or how to see that it works | One sentence |
| `store --found` is refused by 0.8.1 | No: the page is about this release, and the changelog names the flag as new |
| After `roll --no-judge`, the advised `upgrade resume answers` failed with "there is no hold named answers" | It now says "if there is one", and that the flag turns every comparison off |
| Going back used `$REINSTALL` and `$PLACE` undefined, and left out which binary to run and the store | Yes |
| A rehearsal's report says "the raise", which no page defined. The glossary lacked "fork" | Yes |
| Nothing said that commands still go to the source once a fork runs | Yes |

## Finds

| Find | State |
|---|---|
| **A fork's backup replaced its source's** when given the same place, three times of three. A table that was dropped in the fork was gone from it, and the source's next backup was refused | [Fixed](bugs/backup-fork_replaces_its_sources_backup.md), and checked again. The command of 0.8.1 still does it, which is a known issue |
| `--dir trial` was ignored. `restore --db` wrote into the source, and with `WINDLASS_STORE` set, `backup` copied the source | Fixed. Checked again for `backup`, `restore`, `repair` and `rehearse` |
| A rehearsal exited with 0 for `SELECT system.host … FROM system`, whose value changed | [Fixed](bugs/upgrade-rehearsal_passes_what_it_did_not_compare.md), and checked again |
| It did so for a figure over the last 20 seconds, which over the whole table went from 100.0 to 142.99, and for a change from 1.4286e-6 to 1.42857e-6 | The first now counts where the old answer is steady. The rest is a known issue, and the report counts such queries |
| An erasure at the source broke a fork within 18 s, although the manual gave it the undo window | The manual says so |
| Ctrl-C just as a fork of MinIO began left the pin, and an `undelete` at the source waited 59 s. Seen once in 16 interruptions | In the design notes |
| After `kill -9`, a rehearsal's private folder stays, with the source's keys. Its processes end | In the design notes |

The changed answer in these was a quotient of decimals, which 0.8.1 cuts short. Each query had a plain twin that the rehearsal did name.

Small things that were left: a fork's error for a missing object advises `repair`; the queries of the roll's own judge enter the sample of recent queries;
and one of a rehearsal's own queries is refused for a table with a tag called `first`.

## What held

| Tried | Result |
|---|---|
| In a fork of MinIO: roll, finalize, erase, back up, repair, lower, drop the database; then a rehearsal. The source's node was stopped | All 43 files of the bucket were byte for byte the same |
| Much the same beside a running source, on MinIO and on two tiers | The source's answers to eight queries were the same |
| A roll of the fork with the source's URL set; a restore of the fork's backup into the source; a fork of two tiers without the second | Each was refused |
| 28 forks taken beside writes, new columns and flushes, while the source rolled, finalized and lowered | Each had every acknowledged row and no gap, and passed `verify` |
| A fork through the source's compaction, roll, lowering and going back; a fork of a fork; a standby of a fork | The same counts and sums |
| One segment gone: SQL, InfluxQL, PostgreSQL, a new rollup, a restored copy, a merge. All gone: also a backup and `verify` | Each failed and named an object. No answer was short |
| A segment deleted, or MinIO stopped, during a rehearsal | Status 2, after 280 and 392 s |
| Wrappers for a release that does not start, crashes, fails to lower, or only claims to | Status 1 each time |
| Nine rehearsals beside live writes, most with over 20 queries of ties, open limits, `now()` and `random()`, and three with rows expiring | No false alarm. `SHOW TABLES` and `information_schema` were rightly named |
| Extreme times and numbers, quoted names, a broken view, a view in a retention policy, a database of one view | Compared, or listed as refused by both |
| The sample of recent queries, with a reader's, a writer's, a wrong and no token | 403 or 401. An operator gets it |
| A roll with a view whose answer changes | The canary was turned back, with both rows shown |

## Not checked

- Keys that can only read, S3 itself, TLS and single sign-on.
- The time to fork a large cluster, and what a rehearsal adds to the source's latency.
- Builds with faults planted in the parser, a flush or a record.
- A source that has a standby, and a damaged segment as against a missing one.
- Whether the new rule, that a steady answer must stay so, raises a rare false alarm. Four rehearsals showed none.
