# A rejoin made a stranded copy anew, with only its later rows

- **Found by** an independent tester, a model. 0.8.0 has it too.
- **How it showed:** the cut-off primary had restored a database and written to it. The new primary then had one of that name with 1 of its 3 rows.
- **Cause:** stranded rows come from the feed, which lacks what a restore gives, and a new database's are merged by its name.
- **Fix:** they are kept as unplaced, with that reason. The restore is printed as a change that is not applied, as before.
- **Cost:** none. It takes this release at the old site and for the command.
- **Test:** `tests/bugs/standby/bug_rejoin_makes_stranded_copy_anew.py`.
