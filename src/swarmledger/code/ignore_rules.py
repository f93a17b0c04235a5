"""The patterns of a .gitignore file. Each one matches the same paths as in Git, or is an error.

Like Git, this compares bytes, and applies a pattern to one path and not to the paths below it.
"""

import codecs
import re
import string
from typing import NamedTuple

_CHARACTER_CLASSES = {
    "alnum": string.ascii_letters + string.digits,
    "alpha": string.ascii_letters,
    "blank": " \t",
    "cntrl": "".join(map(chr, [*range(32), 127])),
    "digit": string.digits,
    "graph": "".join(map(chr, range(33, 127))),
    "lower": string.ascii_lowercase,
    "print": "".join(map(chr, range(32, 127))),
    "punct": string.punctuation,
    "space": " \t\n\r",
    "upper": string.ascii_uppercase,
    "xdigit": string.hexdigits,
}
_LINE_PATTERN = re.compile(r"(!?)((?:\\.|[^\\]|\\\Z)*?) *")
_BRACKET_ITEM = r"\[:([^]]*):\]|(\\.|[^\\])(?:-(\\.|[^]\\]))?"
_TOKEN_PATTERN = re.compile(
    r"(?P<directories>(?<![^/])\*{2,}(?:/|\Z))|(?P<star>\*(?!\*+/)\**)|(?P<any>\?)|(?P<literal>\\.|[^*[\\])"
    rf"|\[(?P<negation>[!^]?+)(?P<items>(?>{_BRACKET_ITEM})(?:(?!\])(?:{_BRACKET_ITEM}))*+)\]"
)


class IgnoreRule(NamedTuple):
    path_pattern: re.Pattern[str]
    is_negated: bool
    is_directory_only: bool

    def match_path(self, relative_path: bytes, is_directory: bool) -> bool:
        is_applicable = is_directory or not self.is_directory_only
        return is_applicable and self.path_pattern.fullmatch(relative_path.decode("latin-1")) is not None


def parse_rules(content: bytes) -> list[IgnoreRule]:
    """Raises ValueError for a pattern that is malformed or ambiguous."""
    rules = []
    for line_number, line in enumerate(content.removeprefix(codecs.BOM_UTF8).decode("latin-1").split("\n"), 1):
        match = _LINE_PATTERN.fullmatch(line.removesuffix("\r"))
        if match is None or "\0" in line:
            raise ValueError(f"line {line_number} is no text; save the file as UTF-8")
        if line.startswith("#") or not (glob := match[2].removesuffix("/")):
            continue
        try:
            expression = _translate_glob(glob.removeprefix("/") if "/" in glob else f"**/{glob}")
        except ValueError as error:
            raise ValueError(f"line {line_number}: {error}; correct or remove the pattern {line!r}") from None
        rules.append(IgnoreRule(re.compile(expression, re.DOTALL), bool(match[1]), match[2].endswith("/")))
    return rules


def _translate_glob(glob: str) -> str:
    parts, index = [], 0
    while index < len(glob):
        if (token := _TOKEN_PATTERN.match(glob, index)) is None:
            raise ValueError(f"cannot evaluate {glob[index:]!r}")
        if token["directories"]:
            parts.append("(?:.*/)?" if token[0].endswith("/") else ".*")
        elif token["literal"]:
            parts.append(re.escape(token[0][-1]))
        elif token["items"]:
            parts.append(f"(?!/)[{'^' if token['negation'] else ''}{_translate_bracket_items(token['items'])}]")
        else:
            parts.append("[^/]*" if token["star"] else "[^/]")
        index = token.end()
    return "".join(parts)


def _translate_bracket_items(items: str) -> str:
    characters = ""
    for class_name, first, last in re.findall(_BRACKET_ITEM, items):
        if first:
            characters += first[-1] + "".join(map(chr, range(ord(first[-1]), ord((last or first)[-1]) + 1)))
        elif class_name in _CHARACTER_CLASSES:
            characters += _CHARACTER_CLASSES[class_name]
        else:
            raise ValueError(f"[:{class_name}:] is no character class")
    return "".join(f"\\x{ord(character):02x}" for character in characters)
