# `/^.*$/` matched a text of several lines

Script: `tests/bugs/influxql/bug_anchored_pattern_passes_many_lines.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** `=~ /^.*$/` passed a message with a line break, and `!~` found none.

**Cause.** The short cut for Grafana's "All" took the anchored pattern to match anything. That is true only of tags.

**Fix.** The anchored forms are a case of their own, which asks for no line break. Tags keep the short cut, so dashboards lose no speed;
compiling the pattern would have cost them a lookup of every value.

**Tests.** The script, which does not depend on timing.
