# Waiting for a dead store process

## The problem

After the loss of a zone the verdict took 0.2 s, and the store had new leaders after 0.3 s, yet the slowest request took 0.9 to 1.9 s. It showed only with more than three store processes. One that holds no
replica of a group hears of no election, so it forwarded to the dead leader until that counted as down, after 0.7 s. It then fetched bodies from one replica at a time, and could wait as long again.
A node also sealed one stream at a time, 55 ms apart, and one node was left with seven.

## The design

| Wait | Chosen | Not chosen, and why |
|---|---|---|
| For the leader | After 40 ms one of the waiting requests asks all three replicas for a read. All give up once another serves it and the old leader says nothing | Giving up once another leads would put writes in doubt at each planned hand-over. A shorter time-out for greetings starts elections in an overload |
| For a body | The next replica is asked too, once the first has answered nothing at all for 40 ms | A plain 40 ms would triple the fetches of a busy store |
| For a seal | A lock for each stream, and 16 at once | |

A follower that is asked for a read while its leader is silent now counts that as a need for one, and so campaigns early.

## Figures

36 nodes and 6 store processes in three zones, two fifths of the Brightwater mix, on eight cores, in turn. No request failed.

| Slowest request in the cut, s | Write | Query |
|---|---|---|
| Before | 0.90, 1.09, 0.90 | 1.14, 1.27, 1.05 |
| After | 0.83, 0.61, 0.88 | 0.90, 0.61, 0.93 |
| After, two more runs | 0.75, 0.87 | 0.80, 1.32 |

In the last two the streams were taken over after 0.45 and 0.61 s, and the new owners were then short of cores. A run had one or two takeovers, so the seals gained nothing here. For 23 streams they should save a second, by computation. In prototypes on 150 nodes the first change alone gave 0.8 s, and both 0.56, from 0.9 to 1.7.
What is left is the verdict, the seal and the new owner's replay, one after another.
