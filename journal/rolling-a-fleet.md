# Rolling a fleet in zones

An operator's trial of 0.6.0 on 24 nodes found that the canary could not be chosen or left to soak, that steps mixed zones, that one dead machine stopped an emergency rollback at 0 of 24,
and that nothing judged a frozen canary once the command had been killed. These are the choices behind the flags that answer it. None is a matter of speed, so there are no timings.

## Where a zone is kept

| Option | Why not |
|---|---|
| In the member's record | That record is frozen, so it needs a level, and zones are needed before the level rises |
| Asked of each node over HTTP | A node that is down cannot say, nor can one that has been rolled back |
| **A note under the node's name** | Chosen. It costs one commit at a node's first start. A node of this release that starts without a zone removes it |

`up --zones` passes zones as variables, since a roll starts older binaries with the same arguments, and those refuse an unknown flag.

## Which zone is next

The roll goes on in the zone of the last node that it restarted. Nodes that are down are started out of turn, and would change the zone half-way, so the roll remembers them (`were_down`).
A step is still a sixth of the cluster, not a whole zone: a third of the nodes at once is for the operator to ask for, with `--batch`.

## A machine that has just died

For some seconds it is still a member. If its turn comes then, its command fails and it does not come back, which reads as a bad release. With `--skip-down` the roll therefore waits for a
node that does not answer at all to be evicted, for at most 40 s. One that answers but is not ready is restarted at once, since in a rollback that is the point.

## Who judges when no command does

Before, a node judged only while the level could rise and no roll held it. A killed command holds it for good.

| Option | Why not |
|---|---|
| Judge once the roll has expired | That is 18 minutes after a kill |
| A heartbeat from the command | A commit every few seconds, and one more timer |
| **Judge always, beside the command** | Chosen. Each judge adds 80 test queries a window |

A canary that is frozen cannot judge itself, so the first member of an earlier release judges too. If both could end a hold, the sick one would keep ending what the sound one began. So that witness only begins them.

A crash of the canary begins no hold. The level already waits for a node that went down on the new release, and a hold would refuse `finalize` for an hour after any machine's reboot. Status and
`windlass_release_doubted` show it.

**A wrong guess:** that judges do not disturb each other. Each takes its own test requests out of the nodes' counters, but sees the others' as clients'. After a field was renamed, a node's judge went on
asking about it until its window of 10 s ended, and on an idle cluster the command turned a sound release back for "8 of 9 queries were refused". `upgrade/renamed_field_turns_sound_release_back` showed it.
A judge now gives a question up at its first refusal.

## The store

One function orders the restarts for `up`'s processes and for remote ones. The remote ones are named by URL and read through `/metrics`. The store's status has the list too, but needs its secret key, which whoever
rolls need not have. The metrics name every serving index, so an incomplete list is still refused. A command may return before the old process has gone, so each start now draws a number, `windlass_store_run`.
