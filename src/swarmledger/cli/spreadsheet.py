"""The CSV files of `log` and `report`. No text from a member becomes a formula in a spreadsheet."""

import codecs
import csv
import itertools
import re
from collections.abc import Callable, Iterable, Sequence
from typing import BinaryIO

from swarmledger.site.site_rounds import METRIC_GROUPS, SiteRound
from swarmledger.text import escape_text

# Where the decimal separator is a comma, spreadsheets begin a cell after each semicolon, also inside quotation marks.
_FORMULA_START = re.compile(r"""(^|;)(?=[\s"]*[-=+@\uff0d\uff1d\uff0b\uff20])""")


def write_csv(iterate_rows: Callable[[], Iterable[SiteRound]], stream: BinaryIO) -> None:
    """Write UTF-8. The rows are read twice, first for the metrics' names, so that none is held in memory."""
    value_keys: set[tuple[str, str]] = set()
    texts: set[str] = set()
    for row in iterate_rows():
        value_keys.update(row.values)
        texts.add(row.member)
    columns = sorted(value_keys, key=lambda key: (METRIC_GROUPS.index(key[0]), key[1]))
    header = [*SiteRound._fields[:-1], *map(".".join, columns)]
    rows = ([*row[:-1], *map(row.values.get, columns)] for row in iterate_rows())
    write_rows(itertools.chain([header], rows), stream, is_ascii=all(text.isascii() for text in [*texts, *header]))


def write_rows(rows: Iterable[Sequence[object]], stream: BinaryIO, *, is_ascii: bool) -> None:
    # Without a byte-order mark, Excel reads other characters than ASCII in a legacy encoding.
    writer = csv.writer(codecs.getwriter("utf-8" if is_ascii else "utf-8-sig")(stream))
    writer.writerows(map(_escape_cell, row) for row in rows)


def _escape_cell(value: object) -> object:
    return _FORMULA_START.sub(r"\1'", escape_text(value)) if isinstance(value, str) else value
