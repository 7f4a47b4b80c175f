"""After `retain --now` under a rollup and a final delete in the divided bucket, a lowering does not end for up to an undo window.

Kind: outage
Promise: P7; a lowering "first waits until those deletes can no longer be undone", and for nothing else (docs/operate/going-back.md)
Takes: a way back soon after such erasures
Shows: always
Trigger: A delete cuts a bucket, a final retention divides that, and the level is lowered. The previous release must then have every figure, also after more
    writes and a merge. The delete is first one that can be undone for 90 s, which the lowering must wait out, and then a final one under the default
    window. In the control there is no delete.
Cause: The janitor took a final delete off the record only every 30 minutes, and not while a reel from before it was kept.
"""

import subprocess
import time
from datetime import UTC, datetime

from cluster import previous, previous_version, up
from finding import CONTROL, conclude
from network import read, save
from rig import SECOND, need
from rigs import rig_of

admitted, WIDTH, WINDOW = rig_of("admitted"), 20, 90


def date(second: int) -> str:
    return datetime.fromtimestamp(second, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def failure(is_final: bool) -> str | None:
    flags = ["--grace=0s", "--flush-interval=1s", "--memory=1GiB", *([] if is_final else [f"--undo-window={WINDOW}s"])]
    with up("--nodes", "1", "--store-nodes", "1", "--", *flags) as cluster:
        node, start = cluster.nodes[0], (int(time.time()) // WIDTH - 10) * WIDTH
        values = {second: (second - start) ** 2 for second in range(start - 2 * WIDTH, start + 2 * WIDTH)}

        def write(some: dict[int, int]) -> None:
            save(cluster, node, "plant", "\n".join(f"t v={value}i {second * SECOND}" for second, value in some.items()))
            admitted.flush(cluster)

        def wrong(when: str) -> str | None:
            found = read(cluster, node, "plant", "SELECT count(v) AS n, sum(v) AS sum FROM r.t")
            right = [{"n": len(values), "sum": sum(values.values())}]
            return None if found == right else f"{when}, the rollup has {found} for {right}"

        write(values)
        admitted.must(cluster, "rollup", "create", "--db", "plant", "r", "--every", f"{WIDTH}s")
        deleted_at = time.monotonic()
        if not CONTROL:
            admitted.must(cluster, "delete", "--db", "plant", "t", "--start", date(start + 2), "--stop", date(start + 4), *["--now"] * is_final)
            del values[start + 2], values[start + 3]
        admitted.must(cluster, "database", "retain", "plant", f"{int(time.time()) - start - 6}s", "--now")
        lower = [cluster.binary, "upgrade", "lower", "--to", previous_version()]
        need(subprocess.run(lower, cwd=cluster.folder, check=False).returncode, "a refusal for the divided bucket")
        try:
            need(admitted.until(lambda: not subprocess.run(lower, cwd=cluster.folder, timeout=600, check=False).returncode, 90), "a lowering")
        except subprocess.TimeoutExpired:
            return "the lowering has not ended after 10 minutes"
        if not (CONTROL or is_final) and time.monotonic() < deleted_at + WINDOW:
            return "the lowering has not waited for the delete that could be undone"
        node.restart(previous())
        if fault := wrong("on the previous release"):
            return fault
        later = {int(time.time()): 7}
        write(later)
        values |= later
        admitted.compact(cluster)
        cluster.binary = previous()
        return wrong("after a write and a merge there") or ("its verify fails" if cluster.command("verify").returncode else None)


failures = [it for it in map(failure, (False, True)) if it]
conclude(bool(failures), "; ".join(failures) or "both lowerings ended, and the previous release has every figure")
