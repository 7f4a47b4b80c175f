# Nullif rounds quoted number

Script: `tests/bugs/answers/bug_nullif_rounds_quoted_number.py`. Found by a tester of the engine, by comparing this build with 0.8.0.

**How it showed.** `nullif` and `greatest` round a number in quotes to a decimal's places before they compare, so 1.10 equals `'1.104'`.
0.8.0 has it too.

**Cause.** `meet` (crates/sql/src/mend/decimals.rs) calls `beside_text` only for `Purpose::Compared`.
