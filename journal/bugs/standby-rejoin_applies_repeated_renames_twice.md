# A rejoin applied a repeated rename twice

- **Found by** an independent tester, a model.
- **How it showed:** a stranded point was lost, and another field's value took its place. So it is on 0.8.0.
- **Cause:** the primary's rename was applied to rows from after the same rename too, and replaced the point that had the new name.
- **Fix:** a comment after a stranded line lists the renames that came before it, which are not applied again. A point whose name goes to another field's, by a rename or an undrop, is
  kept as unplaced.
- **Cost:** none. It takes this release at both sites.
- **Test:** `tests/bugs/standby/bug_rejoin_applies_repeated_renames_twice.py`.
