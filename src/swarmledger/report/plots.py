"""Line plots as static SVG, which need no script and scale in print."""

import math
from collections.abc import Container, Sequence
from typing import NamedTuple
from xml.etree.ElementTree import Element

from swarmledger.report.elements import create_element

_PLOT_WIDTH, _TOP, _RIGHT_MARGIN, _BOTTOM_MARGIN, _CHARACTER_WIDTH = 300, 10, 18, 40, 6.5
_MAX_TICK_COUNT = 6
_MAX_MARKER_COUNT = 40
_MIN_RELATIVE_RANGE = 1e-9
# Keeps the width of an axis finite.
_MAX_MAGNITUDE = 1e300

Points = Sequence[tuple[float, float]]


class _Axis(NamedTuple):
    low: float
    high: float
    ticks: dict[float, str]

    def get_share(self, value: float) -> float:
        return (min(max(value, self.low), self.high) - self.low) / (self.high - self.low)


def create_plot(
    points: Points,
    x_title: str,
    y_title: str,
    height: int,
    reference: Points,
    min_x_step: float = 0,
    estimated_x_values: Container[float] = (),
) -> Element:
    """`reference` is a dashed line, which is clipped to the axes."""
    x_axis = _create_axis([x for x, _ in points], min_x_step)
    y_axis = _create_axis([y for _, y in points], 0)
    left, bottom = 30 + _CHARACTER_WIDTH * max(map(len, y_axis.ticks.values())), _TOP + height
    right = left + _PLOT_WIDTH

    def get_position(x: float, y: float) -> tuple[float, float]:
        return round(left + _PLOT_WIDTH * x_axis.get_share(x), 2), round(bottom - height * y_axis.get_share(y), 2)

    def create_line(line_points: Points, style: str) -> Element:
        positions = (get_position(*point) for point in line_points)
        return create_element("polyline", points=" ".join(f"{x},{y}" for x, y in positions), class_=style)

    children = []
    for value, label in x_axis.ticks.items():
        children.append(create_line([(value, y_axis.low), (value, y_axis.high)], "grid"))
        children.append(create_element("text", label, x=get_position(value, 0)[0], y=bottom + 15))
    for value, label in y_axis.ticks.items():
        children.append(create_line([(x_axis.low, value), (x_axis.high, value)], "grid"))
        children.append(create_element("text", label, x=left - 5, y=get_position(0, value)[1] + 4, class_="end"))
    if all(x_axis.low <= x <= x_axis.high for x, _ in reference):
        children.append(create_line(reference, "reference"))
    children.append(create_line(points, "curve"))
    for point in points:
        x, y = get_position(*point)
        if point[0] in estimated_x_values:
            children.append(create_element("circle", cx=x, cy=y, r=2.2, class_="estimated"))
        elif len(points) <= _MAX_MARKER_COUNT:
            children.append(create_element("circle", cx=x, cy=y, r=2.2))
    children.append(create_element("text", x_title, x=(left + right) / 2, y=bottom + 33))
    children.append(create_element("text", y_title, transform=f"translate(12 {_TOP + height / 2}) rotate(-90)"))
    width, description = right + _RIGHT_MARGIN, f"{y_title} by {x_title}"
    view_box = f"0 0 {width} {bottom + _BOTTOM_MARGIN}"
    return create_element("svg", *children, viewBox=view_box, width=width, role="img", aria_label=description)


def _create_axis(values: Sequence[float], min_step: float) -> _Axis:
    low, high = (min(max(value, -_MAX_MAGNITUDE), _MAX_MAGNITUDE) for value in (min(values), max(values)))
    magnitude = max(-low, high, 1 / _MAX_MAGNITUDE)
    if high - low < _MIN_RELATIVE_RANGE * magnitude:
        margin = min_step or (magnitude / 100 if high else 1)
        low, high = max(0, low - margin) if low >= 0 else low - margin, high + margin
    required_step = max((high - low) / _MAX_TICK_COUNT, min_step)
    unit = 10.0 ** math.floor(math.log10(required_step))
    step = next(factor * unit for factor in (1, 2, 5, 10) if factor * unit >= required_step)
    ticks = [index * step for index in range(math.floor(low / step), math.ceil(high / step) + 1)]
    return _Axis(ticks[0], ticks[-1], {value: f"{value:.11g}" for value in ticks})
