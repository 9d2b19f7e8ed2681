"""Reads the files of `kindb bench mix --timeline`."""

import csv
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

BUCKET_RATIO = 2 ** 0.25

Histogram = Counter[float]
Timeline = dict[int, dict[str, Histogram]]


def read_histograms(paths: Iterable[str | Path]) -> Timeline:
    """Returns the counts by upper bound, for each Unix second and request type."""
    histograms: Timeline = defaultdict(lambda: defaultdict(Counter))
    for path in paths:
        with open(path, newline="") as file:
            for row in csv.DictReader(file):
                histograms[int(row["unix_second"])][row["type"]][float(row["upper_bound_ms"])] += int(row["count"])
    return histograms


def read_phases(directory: Path) -> list[tuple[str, range]]:
    """Returns the name and the Unix seconds of each phase of scripts/measure-cluster."""
    lines = max((path.read_text().splitlines() for path in directory.glob("*/phases.txt")), key=len)
    return [(name, range(int(start), int(end)))
            for (start, name), (end, _) in itertools.pairwise(line.split(" ", 1) for line in lines)]


def add_histograms(histograms: Timeline, seconds: Iterable[int]) -> dict[str, Histogram]:
    """Returns one histogram for each type, and one named `all` for every type but `cascade`."""
    totals: dict[str, Histogram] = defaultdict(Counter)
    for second in seconds:
        for request_type, histogram in histograms[second].items():
            totals[request_type].update(histogram)
            if request_type != "cascade":
                totals["all"].update(histogram)
    return totals


def compute_percentile(histogram: Histogram, percent: float) -> float:
    remaining_count = sum(histogram.values()) * percent / 100
    for upper_bound in sorted(histogram):
        remaining_count -= histogram[upper_bound]
        if remaining_count <= 0:
            return upper_bound
    return float("nan")


def interpolate_percentile(histogram: Histogram, percent: float) -> float:
    """Assumes that the latencies in a bucket are distributed evenly on a logarithmic scale."""
    upper_bound = compute_percentile(histogram, percent)
    excess_count = (sum(count for bound, count in histogram.items() if bound <= upper_bound)
                    - histogram.total() * percent / 100)
    return upper_bound / BUCKET_RATIO ** (excess_count / histogram[upper_bound])
