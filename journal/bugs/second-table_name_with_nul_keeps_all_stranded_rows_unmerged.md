# Table name with nul keeps all stranded rows unmerged

Found by an independent tester of 0.9.0.

**How it showed.** One table whose name has a NUL, which Arrow takes and a line cannot spell, keeps `rejoin` from merging any stranded row of its database.

**Cause, as the tester read it.** `table` in crates/line/src/spell.rs lets a NUL pass, at which the parser ends a table's name. `Pending::parse` in crates/standby/src/stranded/pending.rs then refuses the whole chunk for that one line.

**Fix.** A new table cannot have a NUL in its name.

**Cost.** A table that has one already still keeps its database from being merged.

**Test.** `tests/bugs/second/bug_table_name_with_nul_keeps_all_stranded_rows_unmerged.py`.
