# Quoted gap overwrites stored text

Script: `tests/bugs/reports/bug_quoted_gap_overwrites_stored_text.py`. Found by a tester of the engine, by comparing this build with 0.8.0.

**How it showed.** In one file, `""` is an empty text in the first rows and no value in the later ones. The first kind overwrites a stored
text. 0.8.0 does not have it.

**Cause.** `Records::quotes_freely` (src/client/write/table/records.rs) is learnt row by row, and anew in each pass over the file.
