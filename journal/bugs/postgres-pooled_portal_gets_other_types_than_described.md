# A pooled portal got other types than were described

Script: `tests/bugs/postgres/bug_pooled_portal_gets_other_types_than_described.py`. Found by an independent tester of these fixes.

**How it showed.** A decimal was sent for a float. 0.8.0 was right.

**Cause.** A statement that ran without a description was given the types of its samples.

**Fix.** That is taken back.

**Tests.** The script.
