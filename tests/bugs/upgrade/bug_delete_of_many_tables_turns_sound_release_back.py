"""A sound release is turned back when one InfluxQL statement deletes rows of many tables, among them those that the roll asks about.

Kind: wrong
Promise: U11
Takes: plain use
Shows: always. It came when deletes were first read from the audit trail alone. A roll that 0.8.0 conducts was not tried.
Trigger: In a roll from 0.8.0, as the last node restarts, `DELETE WHERE id = 'a'` takes one device out of eleven tables. In the control it names one table.
Cause: src/upgrade/questions.rs, `last_erasure`, looks for the table's name in the audit trail, where crates/door/src/audit.rs cuts a list at 256 bytes.
    The feed, which shows the delete, is no longer asked.
Siblings: bug_correction_or_delete_is_blamed_despite_the_feed.py
"""

import time
from urllib.parse import urlencode

from finding import CONTROL, conclude
from rig import NEW, OLD, SECOND, need, up, version_of

OTHERS = [f"substation_transformer_readings_{number}" for number in range(10)]

with up(OLD) as rig:
    start, restarted = int(time.time()), []

    def fill(name: str, tables: list[str]) -> None:
        lines = "\n".join(f"{table},id={id} kw=0.5 {(start - age) * SECOND}" for table in tables for id in "ab" for age in range(20))
        need(rig.write(name, "site", lines) == 204, "the rows were not saved")

    def delete(name: str, statement: str) -> None:
        status, body = rig.ask(name, f"/query?{urlencode({'db': 'site', 'q': statement})}", "POST", b"")
        need(status == 200 and b"error" not in body, f"the rows were not deleted: {body!r}")

    def upgrade(name: str) -> None:
        rig.restart(name, NEW)
        restarted.append(name)
        if len(restarted) == len(rig.names):
            fill(name, OTHERS)
            delete(name, f"DELETE {'FROM turbine' if CONTROL else ''} WHERE id = 'a'")

    # The others are empty when the roll chooses, so that it asks about the table that is last in the list.
    fill(rig.names[0], OTHERS)
    delete(rig.names[0], "DELETE WHERE time < now()")
    fill(rig.names[0], ["turbine"])
    roll = rig.roll("--to", version_of(NEW), "--exec", rig.command(upgrade), "--undo-exec", rig.into(OLD))
    need(roll.wait() == 0 or "before the roll" in roll.said, "the roll stopped for another reason")
    has_passed = roll.child.returncode == 0
conclude(not has_passed, f"whether the roll of a sound release passed: {has_passed}")
