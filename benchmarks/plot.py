#!/usr/bin/env python3
"""Draws the plots in docs/figures."""

import argparse
import json
import math
from pathlib import Path
from typing import Any, NamedTuple

FIGURES = Path(__file__).parent.parent / "docs/figures"
WIDTH, HEIGHT = 720, 380
LEFT, RIGHT, TOP, BOTTOM = 60, 700, 60, 330
COLOURS = ["#0b62a4", "#c4500a", "#2a7d3f"]
LEAST_MS, MOST_MS = 1, 3000


class Line(NamedTuple):
    name: str
    points: list[tuple[float, float]]
    colour: str
    dashed: bool = False


def text(x: float, y: float, words: object, anchor: str = "middle") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>'


def stroke(points: list[tuple[float, float]], colour: str, width: int = 1, dashed: bool = False) -> str:
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    dashes = ' stroke-dasharray="6 4"' if dashed else ""
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"{dashes}/>'


def draw(name: str, x_label: str, x_step: float, lines: list[Line]) -> None:
    """Writes a plot with milliseconds on a logarithmic axis. A point beyond that axis is drawn at its end."""
    xs = [x for line in lines for x, _ in line.points]
    first, last = math.floor(min(xs) / x_step), math.ceil(max(xs) / x_step)

    def place(x: float, ms: float) -> tuple[float, float]:
        height = math.log(min(max(ms, LEAST_MS), MOST_MS) / LEAST_MS, MOST_MS / LEAST_MS)
        return LEFT + (RIGHT - LEFT) * (x / x_step - first) / (last - first), BOTTOM - (BOTTOM - TOP) * height

    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>', text(8, TOP - 14, "p99, ms", "start")]
    for ms in (1, 3, 10, 30, 100, 300, 1000, 3000):
        y = place(0, ms)[1]
        parts += [stroke([(LEFT, y), (RIGHT, y)], "#ddd"), text(LEFT - 8, y + 4, ms, "end")]
    for step in range(first, last + 1):
        parts.append(text(place(step * x_step, 1)[0], BOTTOM + 18, f"{step * x_step:g}"))
    parts.append(text((LEFT + RIGHT) / 2, HEIGHT - 10, x_label))
    for index, line in enumerate(lines):
        points = [place(x, ms) for x, ms in line.points]
        parts.append(stroke(points, line.colour, 2, line.dashed))
        parts += [f'<circle cx="{x:.1f}" cy="{y:.1f}" r="2.5" fill="{line.colour}"/>' for x, y in points]
        x, y = 110 + 300 * (index // 2), 16 + 18 * (index % 2)
        parts.append(stroke([(x, y), (x + 30, y)], line.colour, 2, line.dashed))
        parts.append(text(x + 38, y + 4, line.name, "start"))
    size = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13"'
    svg = [f'<svg xmlns="http://www.w3.org/2000/svg" {size}>', *parts, "</svg>\n"]
    (FIGURES / f"{name}.svg").write_text("\n".join(svg))


def read(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", type=Path, help="a file with the output of load_curve.py")
    parser.add_argument("faults", type=Path, help="a file with the output of faults.py")
    options = parser.parse_args()
    FIGURES.mkdir(exist_ok=True)

    runs = read(options.load)
    lines = []
    for store, colour in zip(dict.fromkeys(run["store"] for run in runs), COLOURS):
        for kind in ("get", "write"):
            points = [(run["offered"] / 1e6, run[f"{kind}_p99_ms"]) for run in runs if run["store"] == store]
            lines.append(Line(f"{store}: {kind}s", points, colour, kind == "write"))
    draw("load", "millions of operations offered a second", 0.5, lines)

    lines = []
    names = {"home": "The home is killed", "silence": "The home goes silent", "keeper": "A keeper is killed"}
    for run, colour in zip((run for run in read(options.faults) if run["event"] in names), COLOURS):
        points = [(second + 0.5 - run["event_at_s"], ms) for second, ms in enumerate(run["p99_ms"])]
        lines.append(Line(names[run["event"]], points, colour))
    draw("failover", "seconds since the fault", 2, lines)


if __name__ == "__main__":
    main()
