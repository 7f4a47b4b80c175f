# A delete amid the raise calls itself final, and can be undone

- **Found by** an independent tester of the core. 0.8.0 does not have it.
- **It shows** when a delete without `--now` is under way as the level rises from 67. It answers `"undo_until": null`, and an undelete brings its rows back.
- **Cause.** The route makes no offer below level 90 and gives no `Hint::Final`, while the draft goes by the catalog of its entry.
