# New series passed their limit while the counting node was silent

- **Found by:** the lead, by reading.
- **Symptom:** while the node that counts a database's series was paused, and until its successor had counted them, every new series was let in.
- **Cause:** a node that got no answer admitted all, unless the database had been full. To refuse instead would have failed good writes for as long as a census takes.
- **Fix:** the successor keeps a book too. Each keeper tells the other of what is new to it, and a node asks the second if the first is silent or still counting. If neither can tell and one is silent, the write waits.
- **Cost:** the book's memory and its censuses, on one more node. The set of full databases is gone.
- **Test:** `no_series_passes_the_limit_while_a_node_is_silent`, in `tests/cluster/senders.rs`.
