# Export cut in a time saves point in 1970

Script: `tests/bugs/reports/bug_export_cut_in_a_time_saves_point_in_1970.py`. Found by a tester of the engine, by comparing this build with
0.8.0.

**How it showed.** An export that is cut short within a timestamp loads with success, and its last reading is saved in 1970. 0.8.0 has it
too.

**Cause.** `length_in_export` (src/client/write/lines.rs) takes a last line without a line end for whole if it has any timestamp, though
exports end every line.
