# A string in a stalled pipe wrote to another database

Script: `tests/bugs/rights/bug_string_in_stalled_pipe_writes_to_other_database.py`. Found by an independent tester of rights.

**How it showed.** An operator's load of stranded rows stalled for 3 s, and a device's text overwrote a point of another tenant.

**Cause.** After 2 s the loader took the open quote for a stray one, and obeyed the string's lines. It did so too where the input ended
inside the string.

**Fix.** After an export's heading, lines end by the grammar alone, with no timer. An export that ends in a string stops the load. In other
input, a directive after a line whose end was guessed stops it. So a stray quote above a `# CONTEXT-` line now costs the rest of a hand-made
file, and not one line.

**Tests.** The script, and those in `src/client/write/lines.rs`.
