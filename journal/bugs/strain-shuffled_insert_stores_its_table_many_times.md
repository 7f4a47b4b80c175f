# A shuffled insert stores its table many times

Script: `tests/bugs/strain/bug_shuffled_insert_stores_its_table_many_times.py`. An independent tester of 0.8.0 left the lead.

**How it shows.** On a node of 320 MiB, 1.5 million shuffled rows took 190 MiB of the store, and 21 MiB in order. With 4 million, the cluster's folder had 1.3 GB.

**Cause,** model-labelled. Each merge of the gathered rows stores every page that they touch anew (crates/assets/src/edit/mod.rs). Only the sweeper deletes pages, five minutes after the statement.

**Fix.** Rows that do not come in the order of their keys wait in sorted runs, in one spill file, and are merged into the table in one sweep (`crates/assets/src/edit/runs.rs`). The script's store now grows by 21 MiB, as for rows in order.
Where the disk has no room, or the node no folder, they are merged as before.

Deleting the pages that the statement has replaced itself was dropped on paper: a backup copies every page that it lists, and one that is gone spoils its look.

**Cost.** Such rows are written to the local disk and read once. A duplicate key is found at the end of the statement.

**Tests.** The script; `random_edits_equal_a_map_and_sweeps_leave_only_what_is_listed`, whose disk now holds all, some or none of an edit's runs.
