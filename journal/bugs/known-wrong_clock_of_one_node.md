# A node used a clock that it knew to be wrong

Scripts: `known/wrong_clock_of_one_node_empties_table_by_now`, `known/wrong_clock_of_one_node_misfiles_lines_without_time`.

- **Found by** a tester of 0.8.1.
- **Showed as** a `DELETE … WHERE ends < now()` that erased live rows through a node ten minutes ahead, and as lines without a
  time that were dated ten minutes ahead, so that an older reading passed for the latest.
- **Cause.** SQL and the receiver read the wall clock. Only tokens and InfluxQL's `DELETE` asked `Clock`.
- **Fix.** Each reading of `Clock` publishes the wall clock's error in `Env`, and `Env::present_nanos` is the one source of "now".
  A request first calls `check_wall`, which waits for a reading after a start or a step. A `DELETE` or `UPDATE` whose plan
  reads the clock, also in a view, is refused while the clocks are in doubt, as InfluxQL's is.
- **Options.** The list of bugs proposed the tokens' time. That prefers the store's clock whenever the count cannot blame it by a
  minute. A store that is 40 s ahead, or wrong since the cluster began, would then have misdated the lines of every sound node.
  The middle source, which InfluxQL used, lags by the record's age. So the count only chooses between the two wall clocks.
- **Cost.** One lock and two reads of the clock for each request.
- **Left.** A store that has been 5 to 60 s behind since the cluster began, or that falls behind slowly, cannot be told from nodes that
  are ahead. All nodes then agree on its time.
- **Tests.** The scripts, and `the_present_survives_one_wrong_clock` in `crates/clock`.
