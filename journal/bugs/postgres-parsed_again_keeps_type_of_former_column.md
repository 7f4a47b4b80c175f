# A statement parsed again kept the type of a former column

Script: `tests/bugs/postgres/bug_parsed_again_keeps_type_of_former_column.py`. Found by an independent tester of these fixes.

**How it showed.** 2.75 was saved as 2.

**Cause.** A second description took the types of the first for declared ones.

**Fix.** It works them out again.

**Tests.** The script.
