#!/usr/bin/env python3
"""Converts the JSON of `scripts/bench.sh overload --json` on stdin to an SVG plot on stdout."""

import json
import math
import sys
from collections.abc import Iterable
from typing import Any

FACTORS = (1, 2, 4)
COLORS = ("#0072b2", "#009e73", "#d55e00", "#cc79a7")
WIDTH, HEIGHT, MARGIN = 300, 170, 70
TICK_COUNT = 4


def draw_text(x: float, y: float, text: str | int, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_line(points: Iterable[tuple[float, float]], color: str, width: int = 1) -> str:
    coordinates = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="{width}"/>'


def compute_tick_step(max_value: float) -> float:
    magnitude: float = 10 ** math.floor(math.log10(max_value / TICK_COUNT))
    return math.ceil(max_value / TICK_COUNT / magnitude) * magnitude


def draw_panel(results: list[dict[str, Any]], kind: str, metric: str, title: str) -> Iterable[str]:
    """Yields the SVG elements of one panel: a line through the medians, and a bar for each range."""
    series = [[result["details"][f"{kind}_{factor}x_{metric}"] for factor in FACTORS] for result in results]
    step = compute_tick_step(max(summary["max"] for summaries in series for summary in summaries))

    def to_point(factor: float, value: float) -> tuple[float, float]:
        return WIDTH * factor / FACTORS[-1], HEIGHT * (1 - value / step / TICK_COUNT)

    yield draw_text(WIDTH / 2, -12, title)
    yield draw_text(WIDTH / 2, HEIGHT + 32, "offered load / own capacity")
    for factor in FACTORS:
        yield draw_text(to_point(factor, 0)[0], HEIGHT + 16, factor)
    for value in (index * step for index in range(TICK_COUNT + 1)):
        yield draw_line([to_point(0, value), to_point(FACTORS[-1], value)], "#ddd")
        yield draw_text(-6, to_point(0, value)[1] + 4, f"{value:,}", anchor="end")
    for summaries, color in zip(series, COLORS, strict=False):
        columns = list(zip(FACTORS, summaries, strict=True))
        yield draw_line([to_point(factor, summary["median"]) for factor, summary in columns], color, 2)
        for factor, summary in columns:
            yield draw_line([to_point(factor, summary["min"]), to_point(factor, summary["max"])], color)


def main() -> None:
    results = json.load(sys.stdin)
    size = f'width="{2 * WIDTH + 3 * MARGIN}" height="{2 * HEIGHT + 3 * MARGIN}"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">')
    print(f'<rect {size} fill="white"/>')
    for index, name in enumerate(results):
        print(draw_text(MARGIN + index * WIDTH / 2, 24, name, anchor="start", color=COLORS[index]))
    for row, kind in enumerate(("order", "logon")):
        panels = (("goodput", f"goodput, {kind}s/s"), ("p99", f"p99 {kind} latency, ms"))
        for column, (metric, title) in enumerate(panels):
            x, y = MARGIN + column * (WIDTH + MARGIN), MARGIN + row * (HEIGHT + MARGIN)
            elements = draw_panel(results.values(), kind, metric, title)
            print(f'<g transform="translate({x},{y})">', *elements, "</g>")
    print("</svg>")


if __name__ == "__main__":
    main()
