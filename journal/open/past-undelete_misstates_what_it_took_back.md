# An undelete misstates what it took back

Script: `tests/bugs/past/bug_undelete_misstates_what_it_took_back.py`. Found by an independent tester of the core, from an earlier tester's lead.

A delete from 0.5 s to 1.5 s was listed as one from 0 s to 1 s. Sent again in those words, it took other rows.

Cause: `describe` (crates/server/src/routes/configure/past.rs) cuts both bounds to whole seconds, and gives any before 1970 as 1970.
