"""Bytes that psycopg2 sends come back as the characters of their hexadecimal form.

Kind: wrong
Promise: a bound value means what it does in PostgreSQL (docs/use/postgres.md)
Takes: plain use
Trigger: psycopg2 writes them as a literal that is cast to `bytea`. The control binds them.
Cause: The engine casts text to its own bytes.
"""

from finding import CONTROL
from rig import column, connect, plant, report

BYTES = bytes([0, 255])
with plant() as cluster, connect(cluster) as link:
    got = column(link, "SELECT %s", [BYTES]) if CONTROL else column(link, r"SELECT '\x00ff'::bytea")
report([] if got == [BYTES] else [repr(got)], "they came back")
