# After a loss, a follower was ready before it had heard of the new era

- **Found by** the gate: `histories::either_of_two_histories_can_be_kept` failed once, and then in 3 of 12 runs side by side.
- **It showed** as a ring that split between two histories, so that the runbook could keep neither.
- **Cause,** inferred from the logs. A follower counted the map as sound until the root's leader had announced the era, for the sake of leaders of 0.5.0. A ring that was
  started on that word met seats of its own era, which pass for one history.
- **Fix.** No process is ready while its root group doubts the map. The test then passed 24 of 24 runs side by side.
- **Left.** A ring that returns in that moment without waiting for `/ready` can still mix the two.
