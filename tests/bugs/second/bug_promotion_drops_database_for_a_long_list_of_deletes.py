"""After many deletes, a promotion drops a whole database that nobody had dropped, and lists that as a final erasure which the operator is to repeat.

Kind: wrong
Promise: `promote` "loses at most the lag" (SB9), and the runbook says to repeat with `--now` "each erasure that the command listed" (SB22).
    crates/standby/README.md says only that such a database is hidden
Takes: one fault: the primary is lost while the standby's store is full
Shows: always. Release 0.9.0 marked the stand-in so that a promotion kept the database
Trigger: The primary makes 400 final deletes by long tags, which is a list of over 256 KiB. The standby gets room again before it is promoted. In the control
    there are 200.
Expected: The promoted site shows the row that no delete took, and `promote` lists no drop.
Got: The database is not found, and its tokens have lost it. `promote` lists "farm: drop" among "these final erasures", like a true one, so the runbook
    destroys it. `rejoin` does not bring it back.
Cause: `bounded` in crates/standby/src/mirror/ahead.rs puts `Withdrawn::All` in place of the erasures that do not fit, now with `may_have_moved: false`.
    Where `site/ahead` could not be put, a promotion cannot tell that from a true drop.
Fix: Give the stand-in a kind of its own, which a promotion names as such. Below the level of 0.9.1, keep `may_have_moved` set.
Siblings: At the level of 0.9.0, a list of over 128 KiB is enough if a node of 0.9.0 promotes, since that never reads `site/ahead`. It prints no list either.
    bug_promotion_shows_erased_rows_after_an_unrelated_insert.py
"""

from finding import CONTROL, conclude
from second_rig import SMALL, column, site, small_standby, wait_for

DELETES = 200 if CONTROL else 400


def tag(number: int) -> str:
    return f"id={number:0900}"


with site(*SMALL, nodes=1) as east:
    east.save("plant", "beat v=0i")
    east.save("farm", "\n".join(f"t{n % 10},{tag(n)} v={n}i 1" for n in range(DELETES)) + "\nmeter v=4711i 1")
    token = east.must(*"token create mark --read plant".split()).strip()
    with small_standby(east) as (west, set_full):

        def takes_token() -> bool:
            return west.ask("POST", "/api/v3/query_sql", {"db": "plant", "q": "SELECT 1"}, token=token)[0] == 200

        wait_for("the standby to take the token", takes_token)
        set_full(True)
        for n in range(DELETES):
            east.must("delete", "--db", "farm", f"t{n % 10}", "--tag", tag(n), "--now")
        east.must(*"token revoke mark".split())
        wait_for("the standby to hear of the revocation that follows the deletes", lambda: not takes_token())
        east.kill()
        set_full(False)
        is_listed = "farm: drop" in west.must("standby", "promote")
        west.await_ready()
        shown = column(west, "farm", "meter")
conclude(
    is_listed or shown != [4711],
    f"nobody had dropped the database. `promote` lists {'a' if is_listed else 'no'} drop of it, and its untouched table shows {shown}",
)
