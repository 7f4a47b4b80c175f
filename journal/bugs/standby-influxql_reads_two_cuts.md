# InfluxQL read two cuts at a standby

Script: `tests/bugs/standby/bug_influxql_reads_two_cuts.py`. Found by an independent tester of the standby.

**How it showed.** A statement over two databases showed a write without one that was acknowledged before it.

**Cause.** Each database's view fixed the newest cut anew.

**Fix.** Later views share the first one's cut. Rights are still checked in the newest, so a name must mean the same database in both.

**Tests.** The script.
