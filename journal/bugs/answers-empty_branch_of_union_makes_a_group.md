# An empty branch of a union made a group

Script: `tests/bugs/answers/bug_empty_branch_of_union_makes_a_group.py`. Found by an independent tester of SQL's answers.

**How it showed.** A table without rows was listed as having reported.

**Cause.** A merged scan without keys makes a row of nothing, as SQL's total does, also where an aggregate above takes it for a part.

**Fix.** A partial scan makes none.

**Tests.** The script, and `filters_of_calls_and_branches_without_rows`.
