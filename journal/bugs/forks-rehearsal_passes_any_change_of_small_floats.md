# Rehearsal passes any change of small floats

Found by an independent tester of 0.9.0.

**How it showed.** A rehearsal exits with 0 though every float of a view changes in its first digit, if they are below a billionth, as currents in picoamperes are.

**Cause.** `judge_rows` in src/upgrade/rehearse/judge.rs tries `Floats::NearZero`, an absolute tolerance of 1e-9, on every computed answer, for sums that cancel out. It goes by neither the size of the terms nor whether there is a sum. The result is `Outcome::Varies`, and is listed as "not steady" though both releases are steady. Neither page tells of this rule.

**Fix.** The absolute tolerance is gone.

**Cost.** A sum that cancels out, and whose remainder differs between the releases, counts as a change.

**Test.** `tests/bugs/forks/bug_rehearsal_passes_any_change_of_small_floats.py`.
