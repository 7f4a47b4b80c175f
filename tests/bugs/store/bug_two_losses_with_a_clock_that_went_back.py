"""If the clocks at a second --accept-loss are behind those at the first, a given-up disk whose rosters are deleted undoes every put and delete since.

Kind: loss
Promise: S1, S3, S6, docs/operate/store.md ("A disk that was given up and is used again later is filled anew from the others")
Takes: two accepted losses, a clock that is wrong by more than the time between them, and a volume that is used again
Shows: always
Trigger: As in the sibling, with clocks that are 10 minutes fast while the first loss is accepted. The control has true clocks.
Expected: The old disk is filled anew.
Got: All three are ready. The 40 objects get 404, and the deleted one is back.
Cause: crates/store/src/group/recovery.rs, `era_by_the_clock`. Only the time orders two eras that know nothing of each other.
Siblings: bug_disk_without_rosters_undoes_puts_after_two_losses.py
"""

from finding import CONTROL, conclude
from two_losses import after_two_losses

conclude(*after_two_losses(disk_returns=True, deletes_rosters=True, first_clock_ahead=0 if CONTROL else 600))
