"""A site that has rejoined under this build exits with "the catalog is damaged" when it takes over soon after a roll back, and no site takes writes.

Kind: outage
Promise: Old and new can "turn back at any point" (U1), and `switch` "loses nothing, and gives 503 for a moment" (SB8)
Takes: one fault and the older release: a promotion and a rejoin before finalizing, and then a roll back of the standby
Shows: always, if the switch comes before the older release's first sweep has ended. That takes 10 to 40 s here, and longer in a large bucket.
    Any time may pass between the rejoin and the roll back. A site that has rejoined under 0.9.0 is sound
Trigger: The cut-off primary makes databases and flushes them. It rejoins, is restarted as the previous release, and is switched to. In the control it is
    restarted as that release before it rejoins.
Expected: The switch succeeds, and the site takes writes.
Got: Its node exits with "catalog/log/… is missing, yet shard/4/4/manifest was written under entry …". The other site has handed over by then.
Cause: `clear` in crates/standby/src/mirror/clear.rs and the sweep now keep the manifests of the history that the site has left, and rely on `take_over` to
    pass over their IDs. They do so at any level, and the older releases take over without that.
Fix: Below the level of 0.9.1, overwrite or delete those manifests in a way that the older releases accept. A lowering must do so at the standby too.
Siblings: A promotion in place of the switch. A site of both releases whose leader changes. blobs/bug_late_delete_of_standby_destroys_the_new_primary.py
"""

from cluster import previous, previous_version
from finding import CONTROL, conclude
from second_rig import SMALL, attempt, link_cut, site, standby

with site(*SMALL, nodes=1) as east:
    east.must("upgrade", "lower", "--to", previous_version())
    east.save("plant", "t v=1i 1")
    with site(*SMALL, number=1, nodes=1, of=east) as west:
        west.catch_up()
        with link_cut(east, west):
            for number in range(20):
                east.save(f"new{number}", "t v=2i 1")
            east.ask("POST", "/api/node/flush")
            east.kill()
        west.must("standby", "promote")
        west.await_ready()
        east.revive()
        east.await_role("superseded")
        (node,) = east.nodes
        if CONTROL:
            node.stop()
            node.start(previous())
            east.await_role("superseded")
        east.must("standby", "rejoin", "--of", west.url, "--no-merge")
        node.restart(previous())
        east.catch_up()
        said = attempt(east, 120, "standby", "switch")
        taker = standby.taker_of("plant", "t v=3i 2", east, west, seconds=30)
        if not node.alive():
            print(standby.last_words(east))
conclude(taker is None, f"`switch` said: {said!r}. {'No site' if taker is None else 'A site'} then took a write")
