# A last row with the word sum in any column passes for totals

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_last_signal_that_is_summed_passes_for_totals.py`.

A list of signals that ends in `export,sum,1,1000` is refused if just one earlier row has that flag. 0.8.0 loads it.

`src/client/write/table/totals.rs` looks for the label in every cell, and the sum of one column suffices.
