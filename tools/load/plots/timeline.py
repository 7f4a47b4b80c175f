"""Plots a run second by second, from the file that `windlass-load --seconds` writes.

python tools/load/plots/timeline.py seconds.jsonl run.png 45-345=roll 350-440=pause 380=finalize
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Second = dict[str, Any]


def latency(seconds: list[Second], kind: str, figure: str) -> list[float]:
    return [second["latency"].get(kind, {}).get(figure, math.nan) for second in seconds]


def mark(panels: list[Axes], event: str, row: int) -> None:
    """Shades `FROM-TO=LABEL`, or draws a line at `AT=LABEL`."""
    when, label = event.split("=", 1)
    times = [float(time) for time in when.split("-")]
    for panel in panels:
        panel.axvspan(
            times[0], times[-1], color="black", alpha=0.07 if len(times) > 1 else 0.5
        )
    top = panels[0]
    top.text(
        times[0],
        1.04 + 0.16 * (row % 3),
        label,
        transform=top.get_xaxis_transform(),
        size=8,
    )


def plot(seconds: list[Second], events: list[str]) -> Figure:
    figure = Figure(figsize=(10, 7), layout="constrained")
    panels = list(figure.subplots(4, sharex=True, height_ratios=[1, 2, 2, 1]))
    points, writes, queries, failures = panels
    time = [second["second"] for second in seconds]
    points.plot(time, [second["points"] / 1e6 for second in seconds], linewidth=0.8)
    points.set(ylabel="million points/s", ylim=(0, None))
    writes.plot(
        time, latency(seconds, "write", "max_ms"), linewidth=0.6, label="slowest"
    )
    writes.plot(time, latency(seconds, "write", "p99_ms"), linewidth=0.8, label="p99")
    writes.plot(time, latency(seconds, "write", "p50_ms"), linewidth=0.8, label="p50")
    writes.set(ylabel="acknowledgement, ms", yscale="log")
    queries.plot(
        time, latency(seconds, "latest", "max_ms"), linewidth=0.6, label="slowest"
    )
    queries.plot(time, latency(seconds, "latest", "p99_ms"), linewidth=0.8, label="p99")
    queries.plot(time, latency(seconds, "latest", "p50_ms"), linewidth=0.8, label="p50")
    queries.set(ylabel="latest reading, ms", yscale="log")
    failures.bar(
        time, [second["failures"] for second in seconds], width=1, color="firebrick"
    )
    failures.set(ylabel="failed requests", xlabel="second")
    writes.legend(loc="upper left", ncols=3, fontsize=8)
    for row, event in enumerate(events):
        mark(panels, event, row)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seconds", type=Path)
    parser.add_argument("picture", type=Path)
    parser.add_argument("events", nargs="*", metavar="FROM[-TO]=LABEL")
    args = parser.parse_args()
    seconds = [json.loads(line) for line in args.seconds.read_text().splitlines()]
    plot(seconds, args.events).savefig(args.picture, dpi=110)


if __name__ == "__main__":
    main()
