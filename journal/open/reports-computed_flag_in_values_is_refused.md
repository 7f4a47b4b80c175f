# Computed flag in values is refused

Script: `tests/bugs/reports/bug_computed_flag_in_values_is_refused.py`. Found by a tester of the engine, by comparing this build with 0.8.0.

**How it showed.** `INSERT … VALUES` refuses cells that 0.8.0 saved exactly: a computed 1 for a boolean, and a NULL of another type. 0.8.0
does not have it.

**Cause.** Such cells no longer pass through text, and `convert` (crates/assets/src/convert.rs) goes by their types alone.
