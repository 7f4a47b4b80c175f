# An empty batch repeated values at another node

- **Found by** reading, after the fixes beside it.
- **How it showed:** a handle's values ran once on each node.
- **Cause:** only the node that ran them knew.
- **Fix:** a run [takes their ID](../prepared-values.md) from the node that bound them.
- **Cost:** a run on another node asks all. One whose binding's node has crashed must bind again.
- **Test:** `tests/bugs/reports/bug_empty_batch_repeats_values_at_other_node.py`.
