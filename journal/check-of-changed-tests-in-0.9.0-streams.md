# Check of the changed tests of streams in 0.9.0

A second reader, who had not made these changes, compared each test with its form in 0.8.1. The verdicts are model-labelled.

## Changed

| Test | Change | Verdict |
|---|---|---|
| shard `a_silent_writer_is_replaced…` | Commits the sidelining itself | Its assertions are the same, but its bound of 1 s no longer includes noticing the silence. The simulation's `a_silent_zone_loses_its_shards…` bounds that at 0.5 s with the real liveness service. As strict together |
| shard `shards_on_several_streams…` | Gets two streams from a plan of homes, and then clears the plan | Could have become looser, had the streams folded before the change of order. It now asserts that there are two, and there are |
| shard `a_slow_scan_is_shared…` | The helper that is cut off is no longer the writer | As strict. The cut and both assertions stay. The way round a broken link to a writer is checked below |
| stream `messages_keep_their_bytes` | Pins `TryStore` and `Relieve` in place of `Appeal` and `Forward` | Rightly changed. 0.8.1 begins an appeal only while its liveness service is off, which it is not for a member at level 94, and forwards only after an appeal |
| sim `no_generation_ends_below_the_floor` | Staged by a request to seal | As strict. It has one more assertion, and fails in 5 of 5 schedules without its rule |
| The simulation's settings | Two draws are kept unused | Recorded seeds keep their other settings |
| ingest's fixtures, shard's harness | New arguments, and no answer to a ping | No assertion changed |
| Seven scripts of `admitted/` | Call `lose_spares` | As strict: each gains that one line in its set-up, and no check, limit or wait changed. Without it a spare would mend the damage before the code under test met it. All seven hold, and their controls too |

## Deleted

| Test | Verdict |
|---|---|
| Five of `standing.rs`, `a_hot_stream_is_divided…`, `a_stream_is_cut_into_even_runs…` | They tested standing streams, reserves and division by load, whose code is gone |
| `a_writer_that_drains_hands_its_indexes_on` | Moved unchanged |
| `a_receiver_that_alone_cannot_reach…` | Its code is gone. The promise is checked by `one_broken_link_costs_nobody…` and by the simulation's `a_broken_link_costs_nobody_its_work`, which also asserts that nobody is sidelined |

## Unchanged scripts that a spare could have made hollow

Eight other scripts lose or damage a slot after a kill, and were read for this. Five start their nodes on empty folders, and two wait until the landmark has released the spares.
`slot_that_minio_cannot_read_stops_cold_start` leaves its key in place, and a spare is put only under a free one.
