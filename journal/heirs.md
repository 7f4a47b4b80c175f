# Standing heirs

## The problem

A new owner applies up to a minute of rows before it answers. Once a lost zone's shards moved within a third of a second, that was most of what queries waited for.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the choice of heir is kept | Nowhere. The steward reminds the heir every 3 s, and its follower's pin is what a planner goes by | A record, which a lowering would have to clear, and which could name an heir that is not ready |
| What the heir does with its rows | Its tenure takes the memtable, if the claimed manifest has the places that the follower began at | Let the follower answer while the tenure fetches them again. That doubles the work at the worst moment |
| Who is heir | A spare for a whole home, so that the stream goes along. Otherwise the other zones' homes, by load | A hash of the names, which two heavy shards can both lose |

## Figures

`experiments/zones/heirs.sh`: the whole mix on 6 nodes, of which one zone is paused with its store process. The two variants ran side by side, each on 16 cores of an AMD EPYC, three times.
The second and third pairs waited 85 and 38 s in all for their host's CPUs, and the first 0.5 s. No answer was wrong.

| | No heirs | Heirs above 20,000 points a second |
|---|---|---|
| Slowest query beside the lost zone, ms | 959; 1,081; 807 | 377; 549; 705 |
| Slowest write | 395; 424; 240 | 352; 258; 363 |
| Cores of the nodes, over the whole run | 1.55; 1.91; 1.72 | 1.44; 1.88; 1.79 |
| Peak memory of a node, MiB | 770; 832; 747 | 725; 801; 831 |
| MB a second between all processes in calm, clients included | 89; 86; 86 | 88; 89; 87 |

Heirs made the slowest query quicker in each pair, and their cost is within the runs' noise. So they are on. The cores and the memory include the loss, where heirs save a replay; their cost in calm alone was not
measured. All that an heir adds to the traffic crosses zones, and that is at most 3 MB a second here.

The guess had been that following would cost as much again as applying does at the owner. Probably few of the mix's 400 databases are over the threshold, which would also explain the 705 ms. A lower
threshold has not been tried.
