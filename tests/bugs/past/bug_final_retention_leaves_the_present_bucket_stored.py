"""`retain --now` erases the start of the bucket that is still being written, and those rows stay stored.

Kind: leak
Promise: "`--now`, on a delete, a drop or a shorter retention, also reaches the past and the feed" (docs/use/past.md)
Takes: a period that is shorter than a rollup's width
Shows: always
Trigger: Two rollups count a meter that writes throughout. A period of 7 s is set and lifted. In the control the rollups are dropped first.
Cause: As in final_retention_leaves_its_last_bucket_stored. Sealing this bucket early would refuse the meter's next line.
"""

import time
from datetime import UTC, datetime

from finding import CONTROL, conclude
from rig import count, flush, need, site
from rigs import rig_of

admitted, TEXT = rig_of("admitted"), "mQ7-to-be-erased-zK9x"
WIDTHS = {"day": "1d", "month": "30d"}

with site("--grace", "0s", "--flush-interval", "1s") as plant:
    bucket, written = admitted.main_bucket(plant), []

    def write(note: str) -> None:
        written.append(len(written) ** 2)
        plant.save("plant", f'meter note="{note}",kwh={written[-1]}i {time.time_ns()}')

    def wrong(db: str, values: list[int]) -> list[object]:
        found = [admitted.ask(plant, db, f"SELECT count(*) AS n, sum(kwh) AS sum, increase(kwh) AS rise FROM {it}.meter") for it in WIDTHS]
        return [] if CONTROL else [(db, it) for it in found if it != [{"n": len(values), "sum": sum(values), "rise": values[-1]}]]

    for note in ("a", TEXT, "z"):
        write(note)
    for name, width in WIDTHS.items():
        plant.must("rollup", "create", "--db", "plant", name, "--every", width)
    flush(plant)
    time.sleep(6)
    need(admitted.holders(bucket, TEXT), "a text that can be found")
    write("b")
    time.sleep(2)
    moment, then = datetime.now(UTC).isoformat(), list(written)
    time.sleep(2)
    for name in WIDTHS if CONTROL else []:
        plant.must("rollup", "drop", "--db", "plant", name, "--now")
    plant.must("database", "retain", "plant", "7s", "--now")
    plant.must("database", "retain", "plant", "forever")
    faults = []

    def is_gone() -> bool:
        write("c")
        faults.extend(wrong("plant", written))
        return not admitted.holders(bucket, TEXT)

    admitted.until(is_gone, 60)
    kept = admitted.holders(bucket, TEXT)
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    plant.save("copy", f"meter kwh=100i {time.time_ns()}")
    faults += wrong("copy", [*then, 100]) + wrong("plant", written)
    need(count(plant, "plant", "meter") <= len(written) - 3, "the rows to be erased")
    conclude(bool(kept or faults), f"the erased text is in {kept}, and these figures are wrong: {faults[:3]}")
