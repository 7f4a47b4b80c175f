# Dense rows

## The problem

The utility mix wrote 10.6 bytes a point to each of three replicas, which was more than the disk took. The nodes' and the store's counters, over 46 s of the mix at a twentieth of its size, give the parts:

| Part | Bytes a point |
|---|---|
| Slots | 4.4 |
| Reels | 4.2 |
| Segments | 1.6 |
| The store's own: the last block of each sync again, record heads, checkpoints | About 1 at this size. They follow syncs and keys, not bytes |
| Copied by the store to free files | 0 |

So the store writes no body twice, but the database does: see [keeping rows once](keeping-rows-once.md). Spares stay in the page cache, and a node's disk cache takes each flushed segment once more.
Over half of the slots' bytes were battery racks. Each sends one line of 1,000 fields a request, and a batch of under four rows was left plain.

## The limit

A slot must be readable alone, and has one row of most series. So a value costs what it differs from *other devices'* values. In the mix that is 17 bits for a decimal and 57 for a full-precision float: 2.6 bytes a point for racks.
Segments get 1.3 because they have a series' earlier rows.

## Options

`experiments/dense-rows` measures all that were built. Each cell is bytes a point, and then ns a point on a busy machine, where like runs differ by half.

| Shape | Plain | Second form; pack, read | With LZ4; more | With zstd 1; more | **Third form**; pack, read |
|---|---|---|---|---|---|
| Racks, 12 in a slot | 4.93 | 4.18; 1.7, 0.7 | 3.96; 2.6 | 3.70; 6.1 | **3.08**; 2.5, 1.4 |
| Racks, 4; 50 | 4.93 | 4.19; 4.18 | 3.97; 3.95 | 3.71; 3.65 | **3.50; 2.87** |
| Phasors | 6.08 | 2.15; 2.9, 0.8 | 1.93; 2.0 | 1.77; 4.1 | **1.60**; 5.1, 2.5 |
| Homes | 7.75 | 5.46; 4.5, 2.2 | 5.15; 6.3 | 4.61; 11.4 | **3.46**; 7.4, 3.1 |
| Meters | 13.83 | 7.33; 13.1, 6.8 | 6.27; 8.5 | 4.96; 15.5 | **3.65**; 13.8, 4.6 |
| Brightwater | 6.70 | 2.33; 6.6, 1.7 | 2.15; 2.4 | 2.02; 6.1 | **2.23**; 9.9, 3.3 |
| TSBS | 15.57 | 2.29; 12.5, 5.2 | 1.44; 5.3 | 1.20; 7.7 | **1.91**; 13.9, 5.9 |
| One field, four tags | 63.73 | 5.51; 34, 7.8 | 3.38; 5.0 | 2.77; 6.6 | **5.51**; 35, 7.5 |
| 32-bit floats, 20 devices × 10 | 13.99 | 6.44; 7.3, 2.1 | 4.71; 16.9 | 3.67; 21.8 | **3.30**; 12.7, 5.1 |
| Trailing zeros dropped, the same | 6.26 | 2.05; 4.1, 1.5 | 1.89; 1.5 | 1.67; 3.6 | **1.98**; 7.0, 2.2 |
| 5% outliers, the same | 6.26 | 1.09; 2.6, 0.9 | 0.79; 1.6 | 0.57; 2.5 | **1.09**; 4.2, 1.4 |
| Half of the fields missing, the same | 11.87 | 4.07; 8.3, 3.0 | 3.77; 2.2 | 3.07; 5.2 | **4.04**; 6.2, 2.3 |

A general compressor is dearer and larger on the shapes that have the bytes, since it works in whole bytes and does not know the columns. It wins where tags and text repeat, which carry few points.

What each part gains by itself:

| Part | Gain |
|---|---|
| Joining a slot's single rows, in the second form | Racks 4.93 to 4.18 |
| Grids: a base, a shift and a width for each column, tails included | Racks to 3.08, phasors to 1.65, homes to 4.19, meters to 6.07 |
| Digits of random IDs by the half byte | Homes to 3.46, meters to 3.65, phasors to 1.60 |

- **A column may stay loose.** One width for a column is ruined by one outlier, an omitted field or a dropped zero. So the writer prices both ways for each column, and the worst case is the second form and a few bytes.
- **The shift knows nothing of cells.** It drops the low bits that a column has in common. That takes out a cell's type, and also the 29 zeros of a float that began with 32 bits.
- **Joining is the writer's work,** about 2.5 ns a point of racks on its own task, since only there do rows of different requests meet.

## What it costs

Packing and reading take about 3 ns a point more, or 0.1 cores for the whole mix. Brightwater gains only 4% for that: a tenth of its lines omit fields, which breaks the grids.

Reels hold the new frames, and outlast a lowering. Writing them in the old form would have cost the default window most of the gain. So a lowering ends with a pass that rewrites them, in the same order of rows, by which cursors know their place.
The first version did 4 at a time, one database after another, and took 30 s in the simulation. With 64 at a time, bounded by the memory for merges, it takes 2 s.

### A writer that sleeps across the lowering

A lowering waits for its members' puts, but not for one that was evicted. That writer's dense reel could land after the pass, over its successor's or beside it. Release 0.8.1 would take it for lost: a feed or a restore
of those rows would fail, and its scrub would pass over it. This was found by reasoning, and three rules close it:

- A writer's reel is create-only, so it replaces none that was lowered.
- Between its reels and their table of contents, the writer reads the catalog's tail. If its generation is still open, the reels were there before any pass that does not wait for it. If not, no table names them.
- The scrub and the filling of gaps, which must overwrite, write only the old form.

What is left is a dense reel that no table names. Nothing reads it, but 0.8.1 cannot scrub it, so rows that are erased there stay in it until it expires. With two tiers, a late reel can also hide its twin if the segment store is away just then.

## Not built

| Idea | Why not |
|---|---|
| Steps from a series' row in an earlier slot | It would reach the segments' 1.3, but a lost slot would spoil later ones, and each reader would need the state |
| The same within a reel | 8 MiB of reel has under three rows of a rack. It would take reels of 100 MB to gain a third |
| Digits for IDs whose neighbours differ in other tags too | It needs a dictionary that does not point into the frame. Such keys cost what they did |

## In a cluster

The utility mix at 0.15 of its size, with the meters' burst, for 30 s; six nodes of 3 GiB and the store in memory, on 8 cores of a busy machine. One run each.

| Bytes a point that are put to the store | Slots | Reels | Segments | All | The store's cores |
|---|---|---|---|---|---|
| Before, `--undo-window 0s` | 4.6 | 4.7 | 1.8 | 11.2 | 0.80 |
| Now, the default window | 3.0 | 3.3 | 0.9 | 7.2 | 0.61 |
| Now, `--undo-window 0s` | 3.1 | 0 | 1.1 | 4.2 | 0.61 |

Segments and reels come in bursts, so a short run catches more or fewer. The segments' form is unchanged: at 1.4 for all three, the totals are 10.5, 7.4 and 4.5.
At full size more racks share a slot, which should give about 2.8 in slots.
