"""Checks the relative links of Markdown pages."""

import re
from collections import Counter
from collections.abc import Iterable
from functools import cache
from pathlib import Path


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them. It numbers a heading that is repeated."""
    headings = (re.sub(r"\]\(.*?\)", "", heading) for heading in re.findall(r"(?m)^#+ (.*)", prose(page)))
    counts = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{name}-{number}" if number else name for name, count in counts.items() for number in range(count)}


def broken_links(pages: Iterable[Path], with_anchors: bool = True) -> list[str]:
    broken = []
    for page in pages:
        for path, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", prose(page)):
            target = (page.parent / path).resolve() if path else page
            if not target.exists() or (with_anchors and anchor and anchor not in anchors(target)):
                broken.append(f"{page}: {path}#{anchor}")
    return broken
