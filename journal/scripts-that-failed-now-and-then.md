# Scripts that failed now and then

A run of CI lost one store test and two of the 227 scripts on loss and leaks. Its log was cut, so the two are not known. The runner now names each failure last, with the end of its output.

To find them, the scripts ran on a machine at load 85, and again 16 at a time on four shared cores. The three newest ran 9 to 15 times more. One run of those 490 failed.

| Script | Cause | Fix |
|---|---|---|
| `store/accept_loss_deletes_keys_on_intact_disks`, in that hunt | It counted directories and objects at a follower, which hears of a put up to 85 ms late | It and its siblings ask the group's leader |
| `erasing/final_drop_takes_database_dropped_again`, in an earlier gate | It asked a node for the cluster's status just after that node's pause. 18 scripts share that step | The status waits for an answer |
| [The store's conformance test](bugs/store-conformance_test_was_timed.md) | A hidden limit of 180 ms | It has none |

The first guess was a package that only one machine had. Nothing bore that out. The second row is the likeliest cause, but that is an inference.

`store/snapshot_calls_a_freed_object_damaged` failed in its set-up once in five at load 110, while its processes missed each other's greetings. The status that it got was not recorded.
