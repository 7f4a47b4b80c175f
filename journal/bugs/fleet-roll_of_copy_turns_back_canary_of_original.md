# A roll on a restored copy turned the original's canary back

**Found by** an independent tester of rolls.

**How it showed.** A roll on a restored copy takes up the original's waiting roll from the backup, rejects the release, and runs `--undo-exec` on the original's canary.

**Cause.** A backup holds the waiting roll. On the copy its names are forgotten, so they counted as crashed.

**Fix.** As for [a retired node](fleet-resumed_roll_blames_release_for_retired_node.md). Names that are not forgotten refuse the roll, as before. With nobody left on trial, the original's figures go too.

**Test.** `tests/bugs/fleet/bug_roll_of_copy_turns_back_canary_of_original.py`.
