# Tables are loaded on demand, and applying an entry decodes none

## The problem

Five million columns are about 150 MB decoded, and a node that has just joined may use 100 MB in all. In a storm each of
150 nodes also sees every record: at 50,000 columns a second that is 7.5 million record applications a second on the
test machine, so a record could cost a node a few hundred nanoseconds at most.

## What was chosen

**Records state outcomes.** The coordinator's draft does all the judging and writes IDs into the records. A follower
needs no table to apply `AddColumns`: it checks that the table's ID is live and keeps the bytes.

**The envelope routes.** A record of table or column scope belongs to that table's *part*. A part is the fold of its
records over the checkpoint's runs and the tail. Runs are joined by concatenating bytes, and only a merge that reaches
back to the oldest run folds them. So the checkpoint format knows no record type, and retention, tokens, row deletions
and descriptions fit it unchanged.

**The block index is in the root.** A first sketch kept an index in each pack. At 64 kB a block the whole index is about
15 bytes a block, tens of kilobytes for five million columns, so it went into the root. That removed a round trip and a
cache.

**The root is the hint.** Our first plan had immutable roots and a hint object. One key, changed by
compare-and-set, saves a read and gives the rule for deleting: a writer that loses a swap abandons its runs, so after
generation G is stored, an unlisted run begun before G is dead for good. No rule depends on age.

## Options that lost, on paper

| Option | Why not |
|---|---|
| Tables inside the immutable snapshot, in a persistent map | A path copy for each record on each node, and an old snapshot would need packs that have been deleted |
| Snapshot-consistent lookups over a multi-version overlay | Every caller would have to handle "this snapshot is too old". Lookups instead answer as of the newest entry, and a receiver checks `invalidated_since` between two snapshots, as with a seqlock |
| Evicting dirty tables when the root moves | A storm dirties nearly every hot table between two checkpoints. Cached tables keep their unapplied records instead, and apply them when next read |

## Two first guesses that were wrong

Dropped table IDs were a set in each database. Working out the "ten times the history" benchmark showed that 700,000
dropped tables would put 2 MB into every root. IDs are cluster-wide, so those of one database rarely adjoin; one
cluster-wide set of ranges has at most one range for each table that was never dropped.

A schema was three flat buffers, copied whenever a column was added while somebody held the old version. Under Zipf
traffic the busiest table gets 8% of a storm, a quarter of a million columns in ten minutes, and each node would have
copied 7 MB for each entry. Versions now share all but the last √n columns.

## What a new node's memory is

Of the 95 to 102 MB that it has resident, 28 to 35 MB is its own, with five million columns or fifty. The rest is pages of the program, which
nodes on one machine share. So the catalog no longer decides whether the target of 100 MB is met.
