# A pooled portal was refused in a roll

Script: `tests/bugs/postgres/bug_pooled_portal_is_refused_in_a_roll.py`. Found in a review of [the fix for other nodes](postgres-pooled_statement_at_other_node_gets_other_types.md), before its release.

**How it showed.** `cached plan must not change result type`, where 0.8.1 answered.

**Cause.** The question to other nodes was sent at any level, and an older node's silence left the types in doubt.

**Fix.** It is sent from level 104. Below that, a node goes by its own note.

**Cost.** Two notes are kept until no release before 0.9.0 is rolled from.
