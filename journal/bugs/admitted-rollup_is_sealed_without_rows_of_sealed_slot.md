# A rollup was sealed without the rows of a slot that was sealed over

- **Found by** a developer, by reading.
- **How it showed:** the figures counted 100 of 200 rows, `repair --backup` called the bucket sound, and `backup` replaced the only copy.
- **Cause:** rows whose time is sealed are left out of every rewrite, so the search for lacking rows found none.
- **Fix:** both commands name the slot, and go on only with `--accept-loss`. `restore --db` still has the rows until then.
- **No way to add the rows:** the raw rows that would tell which of them are new, and which overwrite, are gone.
- **Cost:** consent is also asked where an earlier repair took the rows, and no backup came between that and the sealing.
- **Test:** `tests/bugs/admitted/bug_rollup_is_sealed_without_rows_of_sealed_slot.py`.
