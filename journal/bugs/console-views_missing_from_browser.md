# Views and tables without time were not listed

- **Found by** an independent test of the console.
- **It showed** as "2 columns found" over an empty list, and in `windlass table list`.
- **Cause.** The list of tables has only those of series.
- **Fix.** Both ask for all. The default of the HTTP list stays, since programs pass its names to requests that take only series.
- **Test.** `tests/console/truth.test.js`.
