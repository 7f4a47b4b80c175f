# A lone steward evicted the side with the query nodes

- **Found by** an independent tester of the fixes.
- **How it showed:** five of six nodes served nothing.
- **Cause:** an earlier fix let query nodes only break ties.
- **Fix:** they count in full on a side that has another member.
- **Cost:** none.
- **Test:** `tests/bugs/homes/bug_lone_steward_evicts_side_with_query_nodes.py`.
