"""HTML and SVG elements. Text enters a page only through `create_element`, so none becomes markup."""

from collections.abc import Iterable, Sequence
from xml.etree.ElementTree import Element

from swarmledger.text import escape_text

Content = Element | str


def create_element(tag: str, *children: Content, **attributes: object) -> Element:
    """An underscore in an attribute's name stands for a hyphen, and a trailing one is dropped."""
    element = Element(tag, {name.rstrip("_").replace("_", "-"): str(value) for name, value in attributes.items()})
    for child in children:
        if isinstance(child, Element):
            element.append(child)
        elif len(element):
            element[-1].tail = (element[-1].tail or "") + escape_text(child)
        else:
            element.text = (element.text or "") + escape_text(child)
    return element


def create_row(cells: Sequence[Content], style: str = "") -> Element:
    heading, *values = cells
    row_cells = create_element("th", heading, scope="row"), *(create_element("td", value) for value in values)
    return create_element("tr", *row_cells, class_=style)


def create_table(caption: str, header: Sequence[Content], rows: Iterable[Element]) -> Element:
    head = create_element("thead", create_element("tr", *(create_element("th", cell, scope="col") for cell in header)))
    table = create_element("table", create_element("caption", caption), head, create_element("tbody", *rows))
    return create_element("div", table, class_="table")


def annotate_text(text: str, annotation: str) -> Element:
    return create_element("span", text, " ", create_element("small", annotation))
