# Two distinct counts get 400 since they run in parts

Found by an independent tester of 0.9.0.

**How it showed.** Counting the meters and the feeders in one query gets 400 for memory, where 0.8.1 answers it.

**Cause, as the tester read it.** `Piece::take_in` in crates/sql/src/general/parts/piece.rs has the parts run the first stage of any aggregate without an order, also of one that keeps its values. Each part then holds its own sets and copies them into a state, while the last stage holds the sets of all. The parts were sized for a scan that holds nothing. 0.8.1 ran this as one aggregate. `EXPLAIN` shows both plans; what takes the memory is inferred from them.

**Attempts.** None yet.

**Test.** `tests/bugs/many/bug_two_distinct_counts_get_400_since_they_run_in_parts.py`.
