"""Checks of names that give the same result under every Python version, as the ledger's rules must.

`str.isprintable`, `str.casefold` and `unicodedata` follow the interpreter's Unicode version. These functions use the
tables of Unicode 3.2, which every interpreter has, and accept every name that any later version accepts.
"""

from unicodedata import ucd_3_2_0

_UNPRINTABLE_CATEGORIES = frozenset({"Cc", "Cf", "Co", "Cs", "Zl", "Zp", "Zs"})


def is_printable(text: str) -> bool:
    return all(character == " " or ucd_3_2_0.category(character) not in _UNPRINTABLE_CATEGORIES for character in text)


def is_normalized(text: str) -> bool:
    """Return whether `text` is in NFC form and has no surrounding spaces."""
    # `ucd_3_2_0.normalize` orders later characters by the interpreter's combining classes.
    known_text = "".join("\ufffd" if ucd_3_2_0.category(character) == "Cn" else character for character in text)
    return known_text == ucd_3_2_0.normalize("NFC", known_text.strip())


def fold_case(text: str) -> str:
    return "".join(character if ucd_3_2_0.category(character) == "Cn" else character.casefold() for character in text)
