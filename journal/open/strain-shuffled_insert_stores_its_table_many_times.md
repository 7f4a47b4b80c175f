# A shuffled insert stores its table many times

Script: `tests/bugs/strain/bug_shuffled_insert_stores_its_table_many_times.py`. An independent tester of 0.8.0 left the lead.

**How it shows.** On a node of 320 MiB, 1.5 million shuffled rows took 190 MiB of the store, and 21 MiB in order. With 4 million, the cluster's folder had 1.3 GB.

**Cause,** model-labelled. Each merge of the gathered rows stores every page that they touch anew (crates/assets/src/edit/mod.rs). Only the sweeper deletes pages, five minutes after the statement.

**Attempts.** On paper only. The statement could delete the pages that it has replaced itself, which no catalog names. But a backup copies every page that it lists, and one that is gone spoils its look,
even under a pin. So the statement would have to follow the pins, which it does not know of.
