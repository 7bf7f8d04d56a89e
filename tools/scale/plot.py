#!/usr/bin/python3
"""Plots fields of the JSON lines from nodes.py or summarize.py over time. Needs matplotlib."""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot  # type: ignore


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="an SVG or PNG file")
    parser.add_argument("inputs", type=Path, nargs="+")
    parser.add_argument("--panel", nargs="+", action="append", required=True, metavar="FIELD")
    args = parser.parse_args()
    figure, panels = pyplot.subplots(len(args.panel), sharex=True, squeeze=False,
                                     figsize=(8, 0.5 + 1.7 * len(args.panel)))
    for path in args.inputs:
        rows = [json.loads(line) for line in path.read_text().splitlines()]
        for panel, fields in zip(panels[:, 0], args.panel):
            for index, field in enumerate(fields):
                divisor = 1e6 if field.endswith("_bytes") else 1
                points = [((row["time"] - rows[0]["time"]) / 60, row[field] / divisor)
                          for row in rows if field in row]
                label = field.replace("_bytes", "_MB") if path == args.inputs[0] else None
                panel.plot(*zip(*points), color=f"C{index}", linewidth=1, label=label)
    for panel in panels[:, 0]:
        panel.set_ylim(bottom=0)
        panel.grid(alpha=0.3)
        panel.legend(loc="center left", bbox_to_anchor=(1, 0.5), frameon=False)
    panels[-1, 0].set_xlabel("minutes")
    figure.tight_layout()
    figure.savefig(args.output, dpi=90)


if __name__ == "__main__":
    main()
