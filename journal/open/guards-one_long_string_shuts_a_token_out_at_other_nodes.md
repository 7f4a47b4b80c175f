# One long string shuts a token out at other nodes

Found by an independent tester of 0.9.0.

**How it showed.** One point with a long string gets a token's writes refused at every other node for minutes, though it has sent a tenth of one second's rate.

**Cause, as the tester read it.** crates/door/src/write/tab.rs pays the keeper an estimate first, here 100,000 points, by the bytes of the token's earlier points. crates/limits/src/rate.rs, `settle`, gives the difference back only to this node's purse. The keeper's bucket stays in debt.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_one_long_string_shuts_a_token_out_at_other_nodes.py`.
