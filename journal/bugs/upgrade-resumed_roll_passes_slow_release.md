# A resumed roll passed a slow release

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_resumed_roll_passes_slow_release.py` shows it.

**How it showed.** A release that made every query 0.2 s slower passed, if the roll was interrupted at its canary.

**Cause.** The test queries and their earlier figures lived only in the command.

**Fix.** Both are saved with the roll, and a resumed roll asks the same questions.

**Cost.** The roll's note grows by at most 24 KiB of questions. Earlier answers are not saved, as they may not fit. A resumed roll learns
them again for databases that have no shard on trial.

**Tests.** The script, with and without `--control`. `the_stored_form_is_pinned_and_may_grow`.
