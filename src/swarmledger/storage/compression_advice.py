"""Which `compression` fits a study's links. One fits if a site transfers for at most 5% of the round interval."""

import msgspec

from swarmledger.ledger.settings import StudySettings
from swarmledger.merge.codecs import COMPRESSION_NAMES, estimate_update_size
from swarmledger.merge.layout import ModelLayout
from swarmledger.text import format_duration, format_rate

_MAX_TRANSFER_FRACTION = 0.05
# A less exact encoding is an option only if it leaves at most this share of the bytes of the previous option.
_MAX_SIZE_RATIO = 0.8
# In bytes per second. No advice for slower links is given unless a rate is known.
_MIN_EXPECTED_RATE = 1e6 / 8


def estimate_round_bytes(layout: ModelLayout, settings: StudySettings) -> int:
    """Return the upload plus the download of a site that does no merge work."""
    return sum(estimate_update_size(layout, name) for name in (settings.update_encoding, settings.merged_encoding))


def recommend_compression(layout: ModelLayout, settings: StudySettings, link_rate: float) -> str:
    """Return the most exact option that fits `link_rate` in bytes per second, or else the smallest."""
    options = _list_options(layout, settings)
    fitting_names = [name for name, size in options.items() if _compute_fitting_rate(size, settings) <= link_rate]
    return fitting_names[0] if fitting_names else list(options)[-1]


def describe_advice(layout: ModelLayout, settings: StudySettings, link_rate: float | None) -> str | None:
    """Return a sentence that recommends another `compression`, or None if the study's own is the best."""
    options = _list_options(layout, settings)
    current_size = options[settings.compression]
    if link_rate is None:
        rates = {name: _compute_fitting_rate(size, settings) for name, size in options.items()}
        if len(options) == 1 or rates[settings.compression] <= _MIN_EXPECTED_RATE:
            return None
        current_rate, *other_rates = (format_rate(rate) for rate in rates.values())
        alternatives = [f'"{name}" from {rate}' for name, rate in zip(list(rates)[1:], other_rates, strict=True)]
        return (
            f"transfers take at most {_MAX_TRANSFER_FRACTION:.0%} of a round from {current_rate}, "
            f"and with compression = {', '.join(alternatives)}"
        )
    name = recommend_compression(layout, settings, link_rate)
    if name == settings.compression:
        return None
    return (
        f"at {format_rate(link_rate)}, transfers take about {_format_share(current_size / link_rate, settings)}; "
        f'set compression = "{name}", with which they take {_format_share(options[name] / link_rate, settings)}'
    )


def _list_options(layout: ModelLayout, settings: StudySettings) -> dict[str, int]:
    """Return the bytes per round of the study's own `compression`, and of each that is markedly smaller, in order."""
    options: dict[str, int] = {settings.compression: estimate_round_bytes(layout, settings)}
    for name in () if settings.merge == "median" else COMPRESSION_NAMES:
        size = estimate_round_bytes(layout, msgspec.structs.replace(settings, compression=name))
        if size <= _MAX_SIZE_RATIO * min(options.values()):
            options[name] = size
    return options


def _compute_fitting_rate(round_bytes: int, settings: StudySettings) -> float:
    return round_bytes / (_MAX_TRANSFER_FRACTION * settings.round_interval_seconds)


def _format_share(seconds: float, settings: StudySettings) -> str:
    return f"{format_duration(seconds)} ({seconds / settings.round_interval_seconds:.0%} of a round)"
