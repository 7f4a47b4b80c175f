#!/usr/bin/env python3
"""Fails if a relative link in a Markdown file names a file or a heading that does not exist."""

import re
import subprocess
import sys
from pathlib import Path


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w\- ]", "", it).replace(" ", "-").lower() for it in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def main() -> int:
    pages = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    broken = [
        f"{page}: broken link to {link}"
        for page in map(Path, pages)
        for link in re.findall(r"\]\(([^):]+)\)", prose(page))
        if not leads_somewhere(page, link)
    ]
    sys.stderr.writelines(f"{line}\n" for line in broken)
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
