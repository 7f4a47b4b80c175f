# A second drop on a full store freed nothing

Script: `tests/bugs/recovery/bug_second_drop_on_full_disk_frees_nothing.py`. Found by an independent tester of the fixes for a full store.

**How it showed.** A final drop needed a rewrite, which the full store refused. A later drop of a table with 38 MiB of its own segments then freed none of them.

**Cause.** The refused pass was tried again for ever, with its list of the segments that it had already judged.

**Fix.** The tries end when the terms of erasure change, and the next pass judges every segment anew.

**Cost.** None.

**Tests.** The script.
