"""Terminal output. Results go to stdout and progress to stderr; names and metrics are never interpreted as markup."""

import contextlib
import json
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import click

from swarmledger.text import escape_text

_MAX_TABLE_MEMORY_BYTES = 16 * 1024 * 1024


def print_line(text: str) -> None:
    click.echo(escape_text(text))


def print_json(document: object) -> None:
    click.echo(json.dumps(document, indent=2))


def print_result(document: object, as_json: bool, *lines: str) -> None:
    if as_json:
        print_json(document)
    else:
        for line in lines:
            print_line(line)


def print_fields(fields: Mapping[str, object]) -> None:
    print_table([f"{name}:", value] for name, value in fields.items())


def print_table(rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns, one line per row, so that no hash is wrapped or truncated."""
    from rich.cells import cell_len

    widths: list[int] = []
    # The widths depend on the last row, and a ledger has any number of rows.
    with tempfile.SpooledTemporaryFile(_MAX_TABLE_MEMORY_BYTES, "w+") as table:
        for row in rows:
            texts = [escape_text(format_value(value)) for value in row]
            widths = list(map(max, map(cell_len, texts), widths or [0] * len(texts)))
            table.write(json.dumps(texts) + "\n")
        table.seek(0)
        for texts in map(json.loads, table):
            cells = (text + " " * (width - cell_len(text)) for text, width in zip(texts, widths, strict=True))
            click.echo("  ".join(cells).rstrip())


def format_value(value: object) -> str:
    if value is None:
        return "-"
    if isinstance(value, bool):
        return "yes" if value else "no"
    return f"{value:.6g}" if isinstance(value, float) else str(value)


@contextlib.contextmanager
def show_progress(label: str, total: int) -> Iterator[Callable[[int], None]]:
    """Yield a function that advances a progress bar, which is drawn only on a terminal."""
    with click.progressbar(
        length=total, label=label, file=sys.stderr, hidden=not (total and sys.stderr.isatty())
    ) as bar:
        yield bar.update


def format_score_rows(evaluation: dict[str, Any]) -> list[list[Any]]:
    """Return one row for each sample count of a site's metrics."""
    texts_by_count: dict[int | None, list[str]] = {}
    for name, value in evaluation["metrics"].items():
        count = evaluation.get("sample_counts", {}).get(name, evaluation["sample_count"])
        texts_by_count.setdefault(count, []).append(f"{name}={value:g}")
    return [[evaluation["member"], count, " ".join(texts)] for count, texts in texts_by_count.items()]


def print_evaluator_scores(scores: list[dict[str, Any]]) -> None:
    if scores:
        print_table(
            [["EVALUATOR", "SAMPLE COUNT", "METRICS"], *(row for item in scores for row in format_score_rows(item))]
        )
