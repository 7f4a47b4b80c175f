# `rejoin` exchanged two fields whose names both sites had swapped and begun to swap back

- **Found by** an independent tester of the fixes to backups and two sites, a model.
- **How it showed:** both sites renamed a to c, b to a, c to b, a to c and b to a. A row that the old site then saved was merged with its two values exchanged.
- **Cause:** a line listed renames, and the primary matched those against its own. The list struck out those of a field that had its first name back, and the primary struck out none.
- **Earlier attempts:** listing every rename [misfiled a point after one was taken back](standby-rejoin_misfiles_after_rename_taken_back.md). Striking those out gave this fault.
- **Rejected on paper:** whole lists, of which the primary skips the start that it shares. After a to b and b to a here, and only a to b there, the point stays under a, which is that earlier bug again.
  Going only by the field, and never by its name, mixes two fields where only the old site has renamed a and then written a new a.
- **Fix:** a line names each field's *lineage*: its first name, and how many fields had left that name before. A point goes by its name until the primary renames that very field, and then follows it.
  Collisions are judged once the primary's feed has been read to its end, since half a swap always has one.
- **Cost:** a field that the sites have renamed differently now gets the primary's name. A point that lands on a field which the primary has written and then renamed is set aside, where it used to overwrite it. An old site that runs 0.8.1 sends only its struck list.
- **Tests:** the script of this name, and 2,000 seeded histories in `stranded/pending.rs`.
