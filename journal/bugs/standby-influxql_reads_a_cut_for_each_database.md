# InfluxQL read a cut for each database at a standby

Script: `tests/bugs/standby/bug_influxql_reads_a_cut_for_each_database.py`. It shows [the same bug](standby-influxql_reads_two_cuts.md) as an independent tester's script, which leaves the timing to chance.

**How it showed.** On 0.8.0, a statement over two databases reads two cuts every time if the store gives the node a later head at each read.

**Cause and fix.** Those of that bug: each database's view fixed the newest cut anew, and later views now share the first one's.

**Tests.** The script.
