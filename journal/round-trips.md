# Values that come back as they went in

**The problem.** Testers found 20 ways in which a file, an export or a statement changed a value and succeeded. They had three causes: a reader guessed at what
its writer had known, tables without time had a loader of their own, and values passed through text or a float on their way to a column.

| Question | Options | Choice |
|---|---|---|
| Where a line of an export ends | A longer timer; the grammar alone | The grammar. Any timer can be outwaited, and an input that is cut short needs none |
| How `lp` states its unit | A heading always; only where it matters | Only before a time near 1970 or a text of several lines, so programs that count the lines of ordinary exports go on working. 0.8.0's command reads it |
| `lp` of a join | Refuse all; trace columns; look at the rows | The rows. Both others refuse exports that are right, such as a join that keeps the device's tag. An adaptive sample bounds the memory |
| `""` in CSV | Always a text; always no value; by the file | By the file. Writers that quote everything write `""` for no value, and show that in their header |
| The cells of `VALUES` | Cast to text; a query for their types; convert each in the plan | In the plan, by `saved_as`. It calls the function that converts any other saved value, which therefore lives in the crate `assets` |
| Literals with a fraction | All decimals; floats, by their shortest text | Floats, as documented. The shortest text gives back any literal of up to 15 digits |

**The guard.** `tests/cluster/round_trips.rs` compares seeded exports with their sources, the two loaders with each other, and nine forms of statement with a model.

**Left as it is.** CSV has no types, so a text column of digits still needs `--strings`. Two stray quotes between rows that share nothing are taken for a text, and counted.

**Tests that were replaced.** Six expectations held the old behaviour. A tester who had not written them found their replacements as strict, but for one that no
longer loaded a text of several lines without a heading. It does again.
