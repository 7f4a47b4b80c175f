# A roll ended the operator's hold

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_hold_through_old_node_is_lost.py` shows it.

**How it showed.** An `upgrade hold` that a node of 0.4.0 took during a roll was acknowledged. The roll passed and ended it, and the level
rose for good.

**Cause.** The unnamed hold is one bit. The roll set it, because old releases know no other, and cleared it at its end. Setting a set bit
writes nothing, so nobody could tell that the operator wanted it too. The stand-in hold `unnamed` made up for that only at nodes of 0.5.0.

**Fix.** The bit is the operator's. No roll and no node clears it, except on `upgrade resume`. The roll relies on its named hold, which it
saves as soon as any node can (`src/upgrade/ledger.rs`). That is early enough: the level cannot pass a release while one of its nodes is a
member. Since the named hold is now all there is, no running node is stopped while a member could save the roll and none has. `took_hold` is
no longer written, so a node of 0.5.0 clears nothing either. A stand-in that 0.5.0 left becomes the bit at the next save.

**Cost.** A command of 0.5.0 that rolls to this release sets the bit and expects the nodes to clear it. They leave it, and the command says
that the level is still on hold. A roll stops if it cannot be saved for 40 s. A lone node of 0.4.0 has no hold from its restart until the
roll sees it ready, so it relies on its soak for that time.

**Tests.** The script, with and without `--control`. `the_stored_form_is_pinned_and_may_grow` in `crates/roll/tests/rolls.rs`.

## What was weighed

Never setting the bit was the first plan, and has a hole. A steward of 0.4.0 ignores named holds, so in a roll from 0.3.0 to 0.4.0, or of a
mixture of the two, it would lock out the 0.3.0 that the roll may have to turn back to. In just that case the roll sets the bit, says so,
and leaves it set.

Better stand-ins were not built: nothing records a hold that 0.4.0 took while the bit was set.
