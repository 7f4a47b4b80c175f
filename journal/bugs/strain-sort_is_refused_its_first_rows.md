# A sort was refused its first rows

Test: `test_a_sort_takes_slices_of_large_batches_in_the_least_memory` in `tests/clients/test_fleet.py`. Found by an independent tester of queries, in nine of about 1,500 random ones on nodes of 320 MiB.

**How it showed.** Two windows with different partitions, or a window over `EXCEPT`, got 400: "Failed to allocate additional 3.8 MB for ExternalSorter with 0.0 B already allocated".

**Cause.** A window or an aggregate hands its rows on as slices of one large batch. A sort counts all of a slice's buffers, and its share shrinks with each other operator that can spill. With nothing held, it had nothing to spill.

**Fix.** The guard before a sort copies a slice that is less than half of its buffers. A sort that holds nothing is granted what it asks for, up to what all such operators share. The allocator's quota is still the limit.

**Cost.** That copy.
