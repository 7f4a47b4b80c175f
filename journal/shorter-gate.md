# A shorter gate, and a release check that resumes

The gate took 26 minutes on 32 cores, and the release check had never passed whole. Its stories failed requests whenever they shared cores with model checking and scripts.

## Where the gate's time went

One run, with the dependencies and the previous release already built, and other work beside the first stage:

| Step | Seconds | Note |
|---|---|---|
| `build` | 422 | Most of it waits for one chain: `sql` takes about 600 s of CPU, then `server` and the binary follow |
| `clients` | 362 | The longest of the second stage, in one process |
| `tests` | 247 | With four clusters at once. With two, on a crowded machine, the same tests took 579 |
| The scripts | 8,600 in all, for 953 | 31 of them take 45 s or more |

| Change | Gain |
|---|---|
| One earlier release is built, where there were three | Each took 4.5 minutes or more on eight crowded cores |
| 24 scripts at once, where there were 16 | **Taken back.** Two runs took under 6 minutes. In a third the host took over half of the cores, and the latency judge of a roll failed `upgrade/delete_below_the_feed_turns_sound_release_back` |
| The slow scripts start first | Up to the length of the longest, which is two minutes. Not measured by itself |
| Four cluster tests at once on a large machine | **Taken back** with it. It passed twice, but `clients` is the longer lane, so it gained little for the same risk |

Not done: case files for the scripts that only ask queries. They take about a second each, so all 153 are under 2% of the scripts' time. Dividing `sql`, so that an edit to `catalog` does not rebuild it, is the larger gain that is left.
Building without the compiler's local LTO was not tried: the previous release would no longer share the dependencies.

## The release check

Each step's verdict is recorded for the commit. A step that has passed is not run again, and one that has failed blocks that commit.

The four lanes that judge latency get a quarter of the cores each, and each story four cores. One machine has one disk, so a disk of their own is a folder in memory. A sync costs nothing there, but no step relied on
a sync's time: the faults of power cuts and full disks mount their own file systems.
