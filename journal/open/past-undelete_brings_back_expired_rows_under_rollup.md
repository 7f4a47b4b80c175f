# An undelete brings back expired rows under a rollup

- **Found by** an independent tester of the core. 0.8.0 has it too.
- **It shows** when deleted rows expire by the period of their database, and their table then gets a longer one of its own.
- **Cause.** `closing_before` looks for expired rows by a scan, which sees none that are deleted, so the table is opened for its history.
