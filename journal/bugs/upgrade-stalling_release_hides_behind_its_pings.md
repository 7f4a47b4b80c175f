# A release that stalled excused itself

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_stalling_release_hides_behind_its_pings.py` shows it.

**How it showed.** The hold on a release that was slow in every request ended once the last old node had gone.

**Cause.** With no old node left, the release's own times for `/health` were taken for the crowding of the machines.

**Fix.** While the hold `figures` stands, the pings of new nodes are left out. So they can spare a release the hold, but cannot end it.

**Cost.** On machines that have become crowded, the hold lasts until they are calm again or the operator ends it.

**Tests.** The script, with and without `--control`.

A roll of a lone node has no other pings to go by, and [was fixed later](upgrade-lone_node_passes_a_release_that_stalls.md).
