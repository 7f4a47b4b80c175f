# Spares outlast a crash that is followed by a start of 0.8.1

Found by reading; there is no script.

A writer that is killed within 0.75 s of a write (2 s on a store that charges for puts) leaves up to nine [spares](../spare-slots.md) for each of its streams. Its next start deletes them,
but 0.8.1 does not know the folder. So if that start is the roll back, the rows stay in `spares/` whatever is erased later, until the node runs 0.9.0 again.
They are not put back then, since 0.8.1's join has ended their generation. A stop by SIGTERM left no spare in the one trial that was made.

No fix was tried. Keeping spares only from 0.9.0's level on would narrow it to a node that is down throughout the lowering, and would leave the last slots unguarded during a roll.
Deleting `spares/` by hand is safe once the node has started.
