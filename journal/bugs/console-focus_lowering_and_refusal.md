# Three small faults

- **Found by** an independent test of the console.
- **It showed** as Kill losing the focus, "Rises automatically" during a lowering, and an `INSERT` refused with words about GET.
- **Cause.** Rows are replaced each second; the card and the message predate lowerings and changes.
- **Fix.** The focus is restored, the card shows the level that is aimed at, and the message says where changes run.
- **Test.** `tests/console/truth.test.js`.
