# One long string shuts a token out at other nodes

- **Found by** an independent tester of 0.9.0.
- **How it showed:** one point with a long string gets a token's writes refused at every other node for minutes, though it has sent a tenth of one second's rate.
- **Cause:** an estimate was paid to the keeper, and the difference was given back only to the node's own purse.
- **Fix:** a purse that is far above or below what it takes ahead sends the rest to the keeper, under `CLAIMS`.
- **Cost:** one more call for a write whose estimate was far off, which nobody waits for. Until it arrives, another node can refuse a write.
- **Tests:** `tests/bugs/guards/bug_one_long_string_shuts_a_token_out_at_other_nodes.py`.
