#!/usr/bin/python3
"""Writes an SVG plot of goodput against demand to standard output, from the `--json` files of overload.py."""

import argparse
import json
import subprocess
from pathlib import Path

SETTINGS = """
set terminal svg size 720,340 font 'sans-serif,12' background 'white' noenhanced
set logscale x
set xrange [0.7:11]
set yrange [0:1.2]
set xtics (0.8, 1, 1.5, 3, 10)
set grid
set key at 9, 0.4
set xlabel 'demand / C'
set ylabel 'playing viewers / C'
"""


def read_points(path: Path) -> list[str]:
    rows = json.loads(path.read_text())["tables"]["Overload"]
    return [f"{row['demand / C']} {row['playing / C']}" for row in rows if row["case"].startswith("demand_")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--series", nargs="+", action="append", required=True, metavar=("LABEL", "FILE"),
                        help="a point for each run in the files, and a line through their means")
    lines, plots = [SETTINGS], ["0.85 dashtype 2 linecolor 'gray' title 'target'"]
    for index, (label, *paths) in enumerate(parser.parse_args().series, 1):
        lines += [f"$series{index} << END", *(point for path in paths for point in read_points(Path(path))), "END"]
        title = label.replace("'", "''")
        plots += [f"$series{index} smooth unique linecolor {index} linewidth 2 title '{title}'",
                  f"$series{index} linecolor {index} pointtype 7 pointsize 0.5 notitle"]
    subprocess.run(["gnuplot"], input="\n".join([*lines, "plot " + ", ".join(plots)]), text=True, check=True)


if __name__ == "__main__":
    main()
