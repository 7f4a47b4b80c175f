# The names of several databases pass memory

Script: `tests/bugs/strain/bug_names_of_several_databases_pass_memory.py`. Found by an independent tester of the fixes.

**How it shows.** Six clients make tables with long names on a node of 320 MiB, each in its own database. From about 3 MB of names each, all get 503, and the peak can reach 565 MiB.
One client that fills the same databases in turn gets no 503.

**Cause.** Not confirmed. The lists of tables no longer fit the cache of schemas together, and the limit on names counts one database.
