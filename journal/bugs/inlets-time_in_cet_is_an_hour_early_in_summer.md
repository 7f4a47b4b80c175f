# Time in cet is an hour early in summer

Found by an independent tester of 0.9.0.

**How it showed.** `COPY` and frames save the text "2025-07-01 10:00:00 CET" as 08:00 UTC, an hour before what it says, and what PostgreSQL makes of it.

**Cause.** crates/assets, `to_type`, leaves text to Arrow's parser, which looks the word up among the names of zones. There "CET" is a region with summer time. "EST" and "MST" happen to be fixed.

**Fix.** Every value that is saved passes `to_type`, which now gives WET, CET, MET and EET their fixed offsets. It refuses a time that a named zone repeats or skips.

**Cost.** One search for a capital letter in each time of text.

**Test.** `tests/bugs/inlets/bug_time_in_cet_is_an_hour_early_in_summer.py`. Also the test in `crates/assets/src/zones.rs`.
