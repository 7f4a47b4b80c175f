# A resumed step could stop every worker

- **Found by** reading, after [the fix for new steps](fleet-roll_stops_all_workers_at_once.md).
- **It showed** in a test of the steps: a roll was cut short, the other nodes were cordoned, and `--resume` restarted both remaining workers at once.
- **Cause.** An interrupted step was repeated whole.
- **Fix.** It is counted again against the fleet as it now is, and the nodes that no longer fit get a later turn.
- **Test.** `a_resumed_step_leaves_a_worker_though_the_others_have_been_cordoned`.
