# Views and descriptions added to a full tail

Script: `tests/bugs/strain/bug_views_and_descriptions_add_to_a_full_tail.py`, which is the test. Admitted by the author of [an earlier fix](strain-log_tail_grows_while_checkpoints_fail.md), and shown by the author of this one.

**How it showed.** While the store refused checkpoints, 2,600 replacements of a view of 60 KB took a node of 320 MiB to 301, and it was still growing.

**Cause.** Only new databases, tables and columns were refused for a full tail.

**Fix.** So are views, tables without time, descriptions and units. Removing one is not.

**Cost.** None while checkpoints are stored. An asking node of 0.8.0 gives the refusal as 404.

**What is left.** Records that must not be refused still add to the tail: cuts, deletes, revocations and the rows of the audit trail.
