# A query from the history moved to another database

- **Found by** an independent test of the console.
- **It showed** as the picker changing without a word.
- **Cause.** Setting a picker to a value that it lacks clears it, and the last choice was then restored.
- **Fix.** The history goes through the code that says that a database is gone.
- **Test.** `tests/console/truth.test.js`.
