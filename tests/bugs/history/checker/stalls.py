"""Lists, for each fault in a history, how long requests went on failing or taking over 2 s once it had ended."""

import json
import sys
from collections import Counter

events = [json.loads(line) for line in open(sys.argv[1]) if line.endswith("\n")]
faults = [it for it in events if it["kind"] == "fault"]
requests = [it for it in events if it["kind"] in ("write", "append", "read", "count")]
for fault, following in zip(faults, [it["start"] for it in faults[1:]] + [float("inf")]):
    during = [it for it in requests if fault["start"] <= it["start"] < following]
    bad = [it for it in during if it["status"] not in (200, 204, 400) or it["end"] - it["start"] > 2]
    after = max((it["end"] - fault["end"] for it in bad), default=0)
    ends = sorted([fault["start"]] + [it["end"] for it in during if it["status"] == 204])
    gap = max((b - a for a, b in zip(ends, ends[1:])), default=0)
    reasons = Counter(it.get("error", "slow")[:90] for it in bad if it["start"] > fault["end"] + 1).most_common(2)
    print(
        f"{fault['start']:6.1f} {fault['name']} {fault['struck']} {fault['end'] - fault['start']:.1f} s: no write saved for {gap:.1f} s, "
        f"ready after {fault['ready'] - fault['end']:.1f} s, last bad request after {after:.1f} s {reasons or ''}"
    )
