"""In an hourly file, if the first of the two rows for 02:00 has no value when clocks go back, the second is saved an hour early, with exit 0.

Kind: loss
Promise: C13, C11
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: `--zone Europe/Oslo`, and the rows 01:00, 02:00, 02:00 and 03:00 of 26 October 2025. The first 02:00 is empty, in CSV, or null, in
    Parquet. In the control it has a value.
Expected: the second 02:00 is saved at 01:00 UTC.
Got: it is saved at 00:00 UTC, and nothing is said of it.
Cause: src/client/write/table/zone.rs, `instant` begins the second pass only where a field gets its second value, so a row without any
    does not count as the first pass.
"""

from datetime import datetime

import pyarrow as pa
from finding import CONTROL
from rig import at, load, misread, one_node, parquet, report

LOCAL = [datetime(2025, 10, 26, hour) for hour in (1, 2, 2, 3)]
UTC = ["2025-10-25T23:00:00", "2025-10-26T00:00:00", "2025-10-26T01:00:00", "2025-10-26T02:00:00"]
VALUES = [10.5, 11.5 if CONTROL else None, 12.5, 13.5]
FILES = {
    "CSV": "time,kwh\n" + "".join(f"{time},{value or ''}\n" for time, value in zip(LOCAL, VALUES, strict=True)),
    "Parquet": parquet(pa.table({"time": LOCAL, "kwh": VALUES})),
}

with one_node() as cluster:
    meant = [at(time, kwh=value) for time, value in zip(UTC, VALUES, strict=True) if value]
    faults = {name: misread(load(cluster, file, "--zone", "Europe/Oslo"), meant) for name, file in FILES.items()}
report(faults)
