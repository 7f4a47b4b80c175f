# Cut off query nodes evict all workers

Script: `tests/bugs/homes/bug_cut_off_query_nodes_evict_all_workers.py`. Found by an independent tester of 0.8.0.

**How it shows.** Query nodes that are cut off from the other nodes evict all of those if they are more, and then nothing serves until the link is back.

**Cause,** model-labelled and as of 0.8.0. Query nodes count towards a majority, though a majority of them can do no work: in the roll of a hearing (crates/cluster/src/liveness/hearing.rs:28, 107), in crates/cluster/src/detector.rs:78 and in crates/cluster/src/majority.rs:27. They sideline and then evict every member that can write. One of them then is the steward and writes the heartbeat, so the evicted nodes stay out. Meanwhile `/ready` gives 200 on the query nodes alone.

**Attempts.** None yet.
