# Names of several databases passed memory

Script: `tests/bugs/strain/bug_names_of_several_databases_pass_memory.py`, which is the test. Found by an independent tester of the fixes to memory. Release 0.8.0 has it too.

**How it showed.** Six clients that made tables with long names, each in its own database, soon got only 503 from a node of 320 MiB, and took it to as much as 565 MiB.

**Cause.** Their lists of tables did not fit the cache together. A body's names are looked up side by side, and each that missed decoded a copy of the whole list.

**Fix.** The receiver and the coordinator load a list once, and pin it while they look up a body's names. Of 60 writes 57 to 60 were then saved, where 19 had been, with peaks of up to 290 MiB.

**Cost.** Two more locks for a write that has to look up several tables, and for a batch with cold ones.

**What is left.** The lists that are pinned at one moment have no bound together.
