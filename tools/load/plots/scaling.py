"""Plots throughput against the number of nodes, beside a straight line through the smallest cluster.

python tools/load/plots/scaling.py scaling.png 3=4.1 10=12.9 30=35.0
"""

import argparse
from pathlib import Path

from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("picture", type=Path)
    parser.add_argument("runs", nargs="+", metavar="NODES=MILLION_POINTS_A_SECOND")
    args = parser.parse_args()
    runs = sorted(
        (int(nodes), float(rate))
        for nodes, rate in (run.split("=") for run in args.runs)
    )
    sizes, rates = [nodes for nodes, _ in runs], [rate for _, rate in runs]
    linear = [rates[0] * nodes / sizes[0] for nodes in sizes]

    figure = Figure(figsize=(6, 4), layout="constrained")
    panel = figure.subplots()
    panel.plot(sizes, linear, color="grey", linestyle="--", label="linear")
    panel.plot(sizes, rates, marker="o", label="measured")
    for nodes, rate, ideal in zip(sizes, rates, linear, strict=True):
        panel.annotate(
            f"{rate / ideal:.0%}",
            (nodes, rate),
            xytext=(4, -14),
            textcoords="offset points",
        )
    panel.set(
        xscale="log",
        yscale="log",
        xlabel="one-core nodes",
        ylabel="million points a second",
    )
    panel.set_xticks(sizes, [str(nodes) for nodes in sizes])
    panel.legend()
    figure.savefig(args.picture, dpi=110)


if __name__ == "__main__":
    main()
