# A stray delimiter in an asset file passes for one that ends the row

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_stray_delimiter_passes_for_a_trailing_one.py`.

`WT1,2,3,` under `id,mw,note` saves 2 MW and the note 3. 0.8.0 refuses the file.

`src/client/write/table/register.rs` takes the least width of the first rows for proof that a delimiter ends each, though the header has none.
