"""What docs/use/historian.md says of `increase` and its like, computed from a list of points, one minute at a time."""

from __future__ import annotations

import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

# Every bucket that the tests use is made of these, in seconds.
CELL = 60
# Seconds, and a number or a state.
Point = tuple[int, Any]


@dataclass(frozen=True)
class Call:
    function: str
    field: str
    is_step: bool = False
    max_gap: int | None = None
    # Of `integral`, in seconds.
    unit: int = 1
    state: Any = None

    @staticmethod
    def any(
        pick: random.Random,
        numbers: Sequence[str],
        states: Mapping[str, Sequence[Any]],
    ) -> Call:
        gap = pick.choice([None, None, None, 30, 600, 7200])
        function = pick.choice(
            ["increase", "integral", "time_weighted_avg", "duration_in"]
        )
        if function == "duration_in":
            field = pick.choice(list(states))
            return Call(function, field, True, gap, state=pick.choice(states[field]))
        is_step = function != "increase" and pick.random() < 0.5
        unit = pick.choice([1, 3600]) if function == "integral" else 1
        return Call(function, pick.choice(numbers), is_step, gap, unit)

    def sql(self) -> str:
        arguments = [self.field]
        if self.function == "duration_in":
            arguments.append(repr(self.state))
        elif self.unit > 1:
            arguments.append(f"interval '{self.unit} seconds'")
        if self.is_step and self.function != "duration_in":
            arguments.append("method => 'step'")
        if self.max_gap:
            arguments.append(f"max_gap => interval '{self.max_gap} seconds'")
        return f"{self.function}({', '.join(arguments)})"

    def amount(self, first: Point, second: Point, start: int, stop: int) -> float:
        """Of the time from `start` to `stop`, between two points."""
        (since, old), (until, new) = first, second
        if self.function == "duration_in":
            return stop - start if old == self.state else 0
        if self.function == "increase":
            has_restarted = new < old - 0.1 * abs(old)
            rise = new if has_restarted else new - old
            return float(rise * (stop - start) / (until - since))
        slope = 0 if self.is_step else (new - old) / (until - since)
        return float((old + slope * ((start + stop) / 2 - since)) * (stop - start))

    def values(
        self,
        points: Sequence[Point],
        bucket: Callable[[int], Hashable],
        start: int | None,
        stop: int | None,
    ) -> dict[Hashable, float | None]:
        """For each bucket that has a point or some of the course, of all of one device's points."""
        amounts: dict[Hashable, float] = defaultdict(float)
        seconds: dict[Hashable, int] = defaultdict(int)
        own = defaultdict(list)
        for at, value in points:
            if (start is None or at >= start) and (stop is None or at < stop):
                own[bucket(at)].append(value)
        if self.is_step and points and stop is not None and points[-1][0] < stop:
            points = [*points, (stop, None)]
        for first, second in itertools.pairwise(points):
            if self.max_gap and second[0] - first[0] > self.max_gap:
                continue
            at = first[0] if start is None else max(start, first[0])
            end = second[0] if stop is None else min(stop, second[0])
            while at < end:
                until = min(end, at - at % CELL + CELL)
                amounts[bucket(at)] += self.amount(first, second, at, until)
                seconds[bucket(at)] += until - at
                at = until

        def finish(key: Hashable) -> float | None:
            if self.function != "time_weighted_avg":
                return amounts[key] / self.unit
            if seconds[key]:
                return amounts[key] / seconds[key]
            return own[key][0] if len(own[key]) == 1 else None

        return {key: finish(key) for key in {*own, *seconds}}


def answer(
    rows: Mapping[Hashable, Mapping[int, Mapping[str, Any]]],
    calls: Sequence[Call],
    bucket: Callable[[int], Hashable],
    start: int | None,
    stop: int | None,
) -> dict[tuple[Hashable, Hashable], list[float | None]]:
    """By device and bucket, `count(*)` and each call. `rows` are by device and second."""
    result = {}
    for device, by_time in rows.items():
        ordered = sorted(by_time.items())
        counts: dict[Hashable, int] = defaultdict(int)
        for at, _ in ordered:
            if (start is None or at >= start) and (stop is None or at < stop):
                counts[bucket(at)] += 1
        columns = []
        for call in calls:
            points = [(at, row[call.field]) for at, row in ordered if call.field in row]
            columns.append(call.values(points, bucket, start, stop))
        for key in set(counts).union(*columns):
            result[device, key] = [counts[key], *(it.get(key) for it in columns)]
    return result
