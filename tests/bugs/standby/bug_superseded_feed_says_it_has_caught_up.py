"""The feed of a superseded site goes on saying that its consumer has caught up, so that never turns to the primary.

Kind: wrong
Promise: a consumer that has caught up has every acknowledged row (docs/use/feed.md)
Takes: an ordinary fault: a promotion
Shows: always
Trigger: A consumer stays at the old site, and the new primary saves a row. In the control there is no promotion.
Cause: Only a standby refuses the feed (crates/feed/src/request.rs).
"""

from finding import CONTROL, conclude
from rig import need, pair

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    cursor = east.feed("plant")[2]
    east.save("plant", "t v=2i 2")
    west.catch_up()
    if not CONTROL:
        west.must("standby", "promote")
        east.await_role("superseded")
    status, lines, cursor = east.feed("plant", cursor)
    need(status == 200 and len(lines) == 1, f"the site's own row, and not {status} {lines}")
    (east if CONTROL else west).save("plant", "t v=3i 3")
    status, text, _ = east.ask("GET", "/api/feed", db="plant", cursor=cursor)
    conclude(status == 200 and len(text.splitlines()) == 1, f"the feed gave {status} {text}")
