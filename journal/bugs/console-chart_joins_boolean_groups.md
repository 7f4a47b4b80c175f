# A chart joined groups of a boolean

- **Found by** an independent test of the console.
- **It showed** as one line that jumped between the groups.
- **Cause.** Only text could be a label.
- **Fix.** Any column that is no time or number is a label where it tells rows of one time apart.
- **Test.** `tests/console/truth.test.js`.
