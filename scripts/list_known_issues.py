#!/usr/bin/env python3
"""Writes the end of the README: a line for each open bug, from the page that has the remedies.

    scripts/list_known_issues.py [--check]

A line is the first sentence of the bug's row. The page's first sections are shown, and the others are folded away.
"""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGE = "docs/reference/known-issues.md"
BEGIN = f"<!-- `make references` writes the rest from {PAGE}. -->\n"
LAST_SHOWN = "Hangs and crashes"

LINK = re.compile(r"\[([^]]+)\]\([^)]+\)")


def line(row: str) -> str:
    issue, _, ids = (LINK.sub(r"\1", cell.strip()) for cell in row.strip("|").split("|"))
    sentence = re.split(r"(?<=\.) (?=[A-Z`])", issue)[0]
    return f"- {sentence} ({ids})" if ids else f"- {sentence}"


def listing() -> str:
    parts = []
    for section in (ROOT / PAGE).read_text().split("\n## ")[1:]:
        title, *lines = section.splitlines()
        # A table's first two rows are its heading and its rule.
        if rows := [it for it in lines if it.startswith("|")][2:]:
            parts.append("\n".join([f"**{title}**", *map(line, rows)]))
        if title == LAST_SHOWN:
            parts.append("<details><summary>Waits for an operator, slowness, and errors</summary>")
    return "\n\n".join([*parts, "</details>"]) + "\n"


def main() -> int:
    readme = ROOT / "README.md"
    text = readme.read_text()
    wanted = text[: text.index(BEGIN)] + BEGIN + "\n" + listing()
    if "--check" not in sys.argv:
        readme.write_text(wanted)
    elif text != wanted:
        print("The README's known issues are out of date; run `make references`.")
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
