"""Prints an SVG plot of latency over time from a report of `quorumfs bench --json` on stdin."""

import json
import math
import sys

WIDTH, HEIGHT, MARGIN = 760, 260, 50
MIN_MS, MAX_MS = 0.2, 300
SERIES = {"max_ms": "#c0392b", "p99_ms": "#e69f00", "p50_ms": "#2066a8"}


def scale_latency(latency_ms: float) -> float:
    fraction = math.log(min(max(latency_ms, MIN_MS), MAX_MS) / MIN_MS, MAX_MS / MIN_MS)
    return round(HEIGHT - 30 - fraction * (HEIGHT - 50), 1)


def main() -> None:
    intervals = [each for each in json.load(sys.stdin)["timeline"] if each["max_ms"] > 0]
    duration_ms = intervals[-1]["time_ms"] + 100

    def scale_time(time_ms: float) -> str:
        return f"{MARGIN + time_ms / duration_ms * (WIDTH - 2 * MARGIN):.1f}"

    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}"')
    print('font-family="sans-serif" font-size="11"><rect width="100%" height="100%" fill="#fff"/>')
    for latency_ms in (1, 10, 150):
        y = scale_latency(latency_ms)
        print(f'<path d="M{MARGIN},{y}H{WIDTH - MARGIN}" stroke="#ccc"/>')
        print(f'<text x="{MARGIN - 4}" y="{y + 4}" text-anchor="end">{latency_ms} ms</text>')
    for second in range(0, int(duration_ms / 1000) + 1, 10):
        x = scale_time(second * 1000)
        print(f'<text x="{x}" y="{HEIGHT - 10}" text-anchor="middle">{second} s</text>')
    for index, (key, color) in enumerate(SERIES.items()):
        points = (f"{scale_time(each['time_ms'])},{scale_latency(each[key])}" for each in intervals)
        print(f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}"/>')
        print(f'<text x="{MARGIN + 40 * index}" y="14" fill="{color}">{key[:3]}</text>')
    print("</svg>")


if __name__ == "__main__":
    main()
