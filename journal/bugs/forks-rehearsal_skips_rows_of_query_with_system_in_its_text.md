# Rehearsal skips rows of query with system in its text

Found by an independent tester of 0.9.0.

**How it showed.** A rehearsal compares no rows of a view or query that has a word like `system.cpu` anywhere in its text, and exits with 0 though its answer changes.

**Cause.** `Probe::is_about_the_cluster` in src/upgrade/rehearse/probes.rs splits the text into words, strings and comments included, and takes any that begins with `system.` or `version(` for a system table. `judge_rows` then gives `Outcome::Varies`, which `Report::exit_code` does not count.

**Fix.** DataFusion's resolver says which tables a query reads. Only one that reads nothing but system tables goes uncompared. One that reads others too is compared, and a difference gives 2.

**Cost.** A view that reaches a system table through another view counts as changed.

**Test.** `tests/bugs/forks/bug_rehearsal_skips_rows_of_query_with_system_in_its_text.py`.
