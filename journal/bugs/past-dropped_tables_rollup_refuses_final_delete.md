# A dropped table's rollup refused a final delete

- **Found by** an independent tester of the fixes, before their release.
- **It showed** as 400, once a final delete reached the dropped tables of its name.
- **Cause.** There it cut a closed bucket.
- **Fix.** There it leaves out the closed buckets that it would cut.
- **Test.** `past/dropped_tables_rollup_refuses_final_delete`.
