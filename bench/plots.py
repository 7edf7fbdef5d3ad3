#!/usr/bin/env python3
"""Draws the plots of docs/figures.md from the runs that bench/figures.py recorded.

A line joins the medians of the runs, and a bar spans them from the best to the worst. A run that lost copies
or gave no figure is drawn as a cross above the plot, so that it is not overlooked.
"""

import argparse
import math
from collections.abc import Iterator
from dataclasses import dataclass
from html import escape
from pathlib import Path
from statistics import median_high

from measured.jobs import RATES, SIMULATED, SIZES, VENUE
from measured.table import Table

ROOT = Path(__file__).resolve().parent.parent
# These stay apart for colour-blind readers.
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#777777"]
WIDTH, HEIGHT, TOP, BOTTOM = 760, 300, 62, 226
PANEL_WIDTH, PANEL_LEFTS, INSET = 300, (62, 444), 22

Points = dict[int, list[float]]
"""Each run's figure in microseconds, by its place on the horizontal axis."""


@dataclass(frozen=True)
class Series:
    name: str
    panels: tuple[Points, Points]


@dataclass(frozen=True)
class Plot:
    title: str
    axis: str
    series: list[Series]


@dataclass(frozen=True)
class LogScale:
    values: tuple[float, float]
    pixels: tuple[float, float]

    def __call__(self, value: float) -> float:
        (low, high), (first, last) = self.values, self.pixels
        share = math.log(value / low) / math.log(high / low) if high > low else 0.5
        return round(first + share * (last - first), 1)


def read(
    table: Table, folder: Path, commit: str, jobs: dict[int, str], quantile: str = "p99"
) -> tuple[Points, Points]:
    """The head starts and the hand-overs. A rig that cannot time one of them has no points for it."""
    runs = table.runs(folder)

    def points(column: str) -> Points:
        rows = {x: runs.get((job, commit), []) for x, job in jobs.items()}
        return {
            x: [float(row[column] or "inf") for row in at_x]
            for x, at_x in rows.items()
            if any(row[column] or row["exit"] != "0" for row in at_x)
        }

    return points(f"head_start_{quantile}_us"), points(f"hand_over_{quantile}_us")


def against_load(folder: Path, commit: str) -> Plot:
    def lab(name: str, commit: str, peer: str) -> Series:
        jobs = {rate: f"lab-{peer}-{rate}" for rate in RATES}
        return Series(name, read(VENUE, folder, commit, jobs))

    series = [
        lab("Evencast", commit, "listed"),
        lab("0.4.0 (475c4788)", "475c4788", "listed"),
        lab("First version (1ba8039)", "1ba8039", "open"),
        lab("Gossipsub", commit, "gossipsub"),
    ]
    return Plot("100 real daemons on one machine, at p99", "Orders a second", series)


def against_size(folder: Path, commit: str) -> Plot:
    jobs = {nodes: f"size-{nodes}" for nodes in SIZES}
    series = [
        Series(quantile, read(SIMULATED, folder, commit, jobs, quantile))
        for quantile in ("p99", "p50")
    ]
    title = "Simulated, at 20,000 orders/s, while 15% of the nodes attack"
    return Plot(title, "Nodes", series)


def text(x: float, y: float, words: str, style: str = "") -> str:
    return f'<text x="{x}" y="{y}" {style}>{escape(words)}</text>'


def duration(us: float) -> str:
    size, unit = max(it for it in [(0, "us"), (1e3, "ms"), (1e6, "s")] if it[0] <= us)
    return f"{us / (size or 1):g} {unit}"


def line(
    points: Points, x: LogScale, y: LogScale, shift: float, colour: str
) -> Iterator[str]:
    """`shift` moves the line sideways, so that its bars do not hide another's."""
    medians = []
    for place, runs in sorted(points.items()):
        at, finite = x(place) + shift, [it for it in runs if it < math.inf]
        if len(finite) < len(runs):
            yield text(
                at,
                TOP - 2,
                "\N{MULTIPLICATION SIGN}",
                f'fill="{colour}" text-anchor="middle"',
            )
        if finite:
            yield f'<path d="M{at},{y(min(finite))}V{y(max(finite))}" stroke="{colour}"/>'
        if (middle := median_high(runs)) < math.inf:
            medians.append(f"{at},{y(middle)}")
            yield f'<circle cx="{at}" cy="{y(middle)}" r="3" fill="{colour}"/>'
    yield f'<polyline points="{" ".join(medians)}" fill="none" stroke="{colour}" stroke-width="2"/>'


def panel(plot: Plot, side: int) -> Iterator[str]:
    left, lines = PANEL_LEFTS[side], [it.panels[side] for it in plot.series]
    places = sorted({place for points in lines for place in points})
    finite = [
        us
        for points in lines
        for runs in points.values()
        for us in runs
        if us < math.inf
    ]
    if not finite:
        raise SystemExit(f"no run gives a figure for {plot.title!r}")
    lowest = math.floor(math.log10(min(finite)))
    highest = max(lowest + 1, math.ceil(math.log10(max(finite))))
    x = LogScale((places[0], places[-1]), (left + INSET, left + PANEL_WIDTH - INSET))
    y = LogScale((10**lowest, 10**highest), (BOTTOM, TOP))
    yield text(left, TOP - 16, ("Head start", "Hand-over")[side], 'font-weight="bold"')
    for us in (10**power for power in range(lowest, highest + 1)):
        yield f'<path d="M{left},{y(us)}h{PANEL_WIDTH}" stroke="#ddd"/>'
        yield text(left - 6, y(us) + 4, duration(us), 'text-anchor="end"')
    for place in places:
        yield text(x(place), BOTTOM + 16, f"{place:,}", 'text-anchor="middle"')
    yield text(left + PANEL_WIDTH / 2, BOTTOM + 34, plot.axis, 'text-anchor="middle"')
    for number, points in enumerate(lines):
        yield from line(
            points, x, y, 4 * number - 2 * (len(lines) - 1), COLOURS[number]
        )


def svg(plot: Plot) -> Iterator[str]:
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" '
        f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12" fill="#222">'
    )
    yield f'<title>{escape(plot.title)}</title><rect width="100%" height="100%" fill="#fff"/>'
    yield text(12, 22, plot.title, 'font-size="14"')
    yield from panel(plot, 0)
    yield from panel(plot, 1)
    left = PANEL_LEFTS[0]
    for series, colour in zip(plot.series, COLOURS, strict=False):
        yield f'<path d="M{left},{HEIGHT - 18}h18" stroke="{colour}" stroke-width="3"/>'
        yield text(left + 24, HEIGHT - 14, series.name)
        left += 50 + 7 * len(series.name)
    yield "</svg>"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commit", help="the build that the page is about")
    parser.add_argument(
        "--results", type=Path, default=ROOT / "bench/measured", metavar="DIR"
    )
    parser.add_argument("--out", type=Path, default=ROOT / "docs/plots", metavar="DIR")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    for name, plot in [("load", against_load), ("size", against_size)]:
        lines = svg(plot(options.results, options.commit))
        (options.out / f"{name}.svg").write_text("".join(f"{it}\n" for it in lines))


if __name__ == "__main__":
    main()
