# A column of text read CET an hour early

Found by reading, by the author of the fix for text in quotes.

**How it showed.** A field with `2025-07-01 10:00:00 CET`, cast to a time, was 08:00 in UTC. The same text in quotes, or saved as a time, was 09:00.

**Cause.** Arrow takes CET, EET, MET and WET for regions, which have summer time. Only constants were mended.

**Fix.** After coercion, all other text that becomes a time has the name replaced as the query runs (`mend/abbreviations.rs`).

**Attempts.** A pattern's `%Z` refuses an offset, so there the name becomes that of a fixed zone.

**Cost.** One more look at each text: 0.20 to 0.23 s became 0.24 to 0.26 s of CPU for a million, in debug builds.

**Test.** `tests/bugs/dialect/bug_column_of_text_reads_cet_an_hour_early.py`.
