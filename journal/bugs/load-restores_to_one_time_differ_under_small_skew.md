# Restores to one time differed under a small skew

- **Found by** an independent tester under load.
- **It showed** as copies of different states, with one writer's clock 4 s behind.
- **Cause.** Cuts' dates did not rise, and the bisection probed other entries as the log grew.
- **Fix.** The coordinator makes dates rise, and the search probes fixed entries. A restore waits for a cut after its time, for up to the skew. See [the
  design](../dating-cuts.md).
- **Test.** `load/restores_to_one_time_differ_under_small_skew`, and `restores/dates.rs`.
