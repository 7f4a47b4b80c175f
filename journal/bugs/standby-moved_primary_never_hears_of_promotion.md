# A primary that has moved to another store never learns that its standby was promoted meanwhile, so both sites take writes for good

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 has it too.
- **It shows** so: The steps of docs/backup.md, "Moving to another store". The standby is promoted after step 2. In the control the nodes return on their old store.
- **Cause.** `Primary::start` in crates/standby/src/primary/mod.rs makes every restored bucket forget its standbys, as a copy must. A move's is no copy, and a promoted site never enrols again.
- **Fix.** The restore that ends a move says so in a landmark, and such a bucket keeps its standbys and its role.
- **Limits.** A node of 0.8.0 that starts on it still forgets them.
- **Cost.** One get, at the start of a restored site that has no `site/head`.
- **Test.** `tests/bugs/standby/bug_moved_primary_never_hears_of_promotion.py`.
