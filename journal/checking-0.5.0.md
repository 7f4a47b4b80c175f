# What the checks could not see before 0.5.0

A review of the history checker against the promises found five places where a clean run said less than it seemed to.

| Gap | How it showed | Choice |
|---|---|---|
| Long runs ended with "no free range of ports" | Only on machines that give outgoing connections the ports 16384 to 32767, and only without a network namespace, which has the default range. A loaded run then holds some port of every thousand, and `backup` and `wrong-bucket` need a second cluster | The harness reads the range and stays outside it. A fixed `--port` would have served the first cluster alone |
| The floods were faults by themselves | Nothing ever failed during one, so takeover, replay and rejoining were never tried under overload | `fault-in-overload` and `fault-in-storm` deal any short blow, and heal it, while the flood goes on. Running the flood throughout was rejected: no moment would be calm, and P7 could not be judged |
| Damage was allowed to stop everything | A 500 had to name a spoiled object, but any query or write could get 503, so "other shards serve on" was not checked at all | Every database that `windlass verify` does not name must serve. Mapping keys to databases in the checker would have repeated the product's formats; this way `verify` and the nodes check each other |
| Five nodes never refer a request, and have no reserves | Those paths begin at 9 and 13 members | The long runs have 13 nodes and 3 streams, and the verdict counts the rarer paths from the nodes' metrics. `chain-writers` uses up the reserves |
| The fuzz targets no longer built | They are outside the workspace, and three changes had each broken one | Only `.ci/run lint` notices, so run it before a release |

## An excuse that was removed in error

When one node fails, the simulation lets no client of another node see an error. It excused a 504 whenever any stream's floor had
moved, which is most of the time. Without the excuse 3,000 seeds passed, and it was removed. Of 20,000 more, one failed: a receiver
that had not written lately knew floor 8, the stream was at 9, and its writer died with the batch. The next writer cannot know that
slot 8 is older than the batch, so 504 is the true answer. The excuse is back for that case alone: the failed node's own stream,
trimmed past what the receiver knew. A rule that one seed in eight exercises needs tens of thousands of seeds, not thousands.

## What the runs found

On real processes, a last survivor resigned when its paused peers woke between its roll call and its verdict. It showed once, with S3's
latency. The fuzzer found a saved roll that never ends. The fault `power-cut` was tried on a build whose syncs do nothing, and the run
failed at once, as it should. The simulation found three bugs in 20,000 seeds.

| Seeds | Bug |
|---|---|
| 1 | A new shard flushed, and its slot was trimmed, before the catalog knew that it had a manifest. With the manifest and its one segment lost, the next owner began anew and answered without the row. The manual listed this as impossible to notice, which it was not |
| 9 | A put that had been reported failed landed after its stream was closed, and nothing listed that stream again |
| 1 | A write got 504 in a plain roll below the level of streams: a shard moved off a draining owner while that owner's put was in flight |
