# A long CSV file was read by what its first rows happened to show

Script: `tests/bugs/clients/bug_csv_survey_stops_early.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** With status 0, 2 January was saved as 1 February, `1,250` as 1250, and the repeated hour of a file with its newest
rows first was mixed up.

**Cause.** The survey stopped after 100,000 cells unless a doubtful one had come, and took day first, the point and oldest first
without evidence. The whole family has this shape: a sample settled the form, and lenient readers fitted each row to it.

**Fix.** Reading is now three steps, and none mends a row to make it fit.

- **Cells** (`records.rs`). Bytes are decoded without replacement, and quotes are read strictly. A bad quote costs its own line. Gone are
  the guess at the line end, the NUL row that marked the end, and the second unquoting. The `csv` crate cannot report a stray quote or say
  which cells were quoted, so it and `encoding_rs_io` are dropped.
- **Rows** (`layout.rs`, `csv.rs`). The top of the file gives a header and a width, as a claim. Each later line meets it, or is a comment, or
  is bad. That is decided once, in `Row::fate`, so the survey and the load see the same rows.
- **Meaning** (`doubts.rs`, `notation.rs`, `zone.rs`). Every row that is data is surveyed; there is no sample. Each reading that could
  fit is followed to the end, and the file is refused if two are left that differ.

**What is still assumed.** Some forms have two readings in every file, and ordinary files must load with no flag.
`docs/loading-files.md` lists each rule. These still pass unseen: one day of `25/03/01` with the year first, decimal hours that are all
`.00` or `.50`, and one period such as `04:00-05:00` for each day.

**Considered and dropped**, on paper. A decimal mark for each column: it makes numbers of a column of versions such as `2.10` in a file
with decimal commas, and refuses `1.250` beside `7,5`, both of which load rightly today. So a file has one mark, and a column's own
cells can veto it. Refusing every date that also reads with the year first: that is nearly every `13/03/25`.

**Cost.** Every file is read to its end twice. A million rows (57 MiB as lines) took 1.6 to 1.7 s, against 0.7 to 1.0 s before, in a
dev build on a busy machine. No format changes. 194 variants of three ordinary files (delimiters, encodings, titles, spellings of dates
and numbers) had the same outcomes before and after.

**Tests.** The script, and `the_whole_file_decides_and_only_its_rows_of_numbers_do` in `src/client/write/table/tests.rs`.
`bad_rows_are_reported_by_line` expected the row after an unclosed quote to be lost, and now expects it saved.
