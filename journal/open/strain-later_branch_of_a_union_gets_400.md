# A later branch of a union gets 400

Script: `tests/bugs/strain/bug_later_branch_of_a_union_gets_400.py`. Admitted by the authors of 0.8.0.

**How it shows.** A later branch of `UNION ALL` with very many groups gets 400 for memory. The node stays within its memory.

**Cause,** model-labelled. A query can take the plan that spills only until its first batch, which an earlier branch gives.

**Attempts.** On paper only. Holding a union's first batch back until its other branches have their groups can wait for good under a join.
