# One gauge of fullness

**Problem.** Fullness went by time on a core. A starved node so looked idle, then lossy, and its shards dear. Three rules about waiting (`crowded`, `is_pressed`, `is_stalled`) each mended one case.
Five scripts in `tests/bugs/crowd` and `limits` showed what they missed.

**The rule.** A member is full when its event loop has hardly slept for 3 s, whether it ran or waited for a core. Those three rules are gone. This had to wait until [moves were safe](follow-first.md).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How sleep is read | What the kernel counts as neither running nor waiting | The time between parking and waking, which takes the wait for a core after the waking for sleep |
| A quota of under one core | The waiting that it explains counts as sleep, and the share of the quota that requests take stays beside the gauge | Sleep alone. Any flush uses the quota up, so each would make a small node full. This is from reading |
| A full node beside idle ones | If its loop gets under a quarter of the usual share of a core, it *crawls*, and is no home for ten minutes. Otherwise its shards are dear, as before | A smaller share for it: each request has a line for every piece, and waits for the slowest |
| How it loses its work | It leaves the plan of homes, which drains, judges, streams and rolls all heed already | A rule in each of those |
| Whose cores the limits go by | The middle member's | The steward's own. A starved steward would split everything |
| The number of homes | Still by time on a core, unless a loop has had no sleep for three surveys | Sleep alone: a stall of all nodes would add homes |

Earlier releases tell of their sleep only in each survey of 5 s, so it counts for them after three.

## Splits in vain

If every request has lines for every piece, each piece costs what the whole did. To foresee that, an owner would have to count each shard's requests and their lines, and its rows come merged into slots. So the steward makes one split, and
looks at what it saved the owner. A split that a full link has caused is not judged: the model's choked home was then never relieved.

## What was not deleted

| | Why |
|---|---|
| `falls.rs` | It now remembers who crawled too. A node that a neighbour starves can be sidelined before any survey, and looks sound once it is idle |
| The rules for stolen time | The kernel counts that as neither running nor waiting, so it looks like sleep |
| `choke.rs` | A full link leaves the loop asleep |
| The loops' own count, which goes by time on a core | Not tried. More threads do not help a loop that waits for a core |
