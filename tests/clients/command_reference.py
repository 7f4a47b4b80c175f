#!/usr/bin/env python3
"""Writes docs/reference/commands.md from the `--help` of $WINDLASS_BINARY, or of target/debug/windlass."""

import os
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGE = ROOT / "docs/reference/commands.md"
# Groups of flags that many commands have, and that the page lists once.
LINKED = ("Connection", "Blob store", "Segment store", "Logging")
SHARED = (*LINKED, "Secrets in files")
INTRODUCTION = """\
# Commands

<!-- Generated from --help by tests/clients/command_reference.py. Change the help text, and run that. -->

A command that fails prints the reason, and exits with a status other than 0. In the folder where `windlass up` runs, no command needs an address, a token or the store's keys.
A variable after a flag sets it too, and the flag wins. [Shared flags](#shared-flags) are listed once, at the end, with those that [read a secret from a file](#secrets-in-files)."""


@dataclass(frozen=True)
class Entry:
    """A flag, an argument or a subcommand."""

    group: str
    name: str
    text: str


@dataclass(frozen=True)
class Help:
    words: tuple[str, ...]
    about: str
    usage: str
    entries: list[Entry]
    subcommands: list[Entry]


def read(binary: str, words: tuple[str, ...]) -> Help:
    # With no environment, since the help shows the variables' values.
    text = subprocess.check_output([binary, *words, "--help"], text=True, env={})
    about, _, rest = text.partition("Usage: ")
    usage, *groups = re.split(r"(?m)^(\S[^\n]*):\n", rest)
    entries = []
    for heading, body in zip(groups[::2], groups[1::2], strict=True):
        for item in re.split(r"(?m)^ {2,6}(?=\S)", body)[1:]:
            name, meaning = re.split(r" {2,}|\n", item, maxsplit=1)
            if name not in ("help", "-h, --help"):
                group = heading.partition(" (")[0]
                entries.append(Entry(group, name, " ".join(meaning.split())))
    return Help(
        words,
        " ".join(about.split()),
        usage.strip(),
        [it for it in entries if it.group != "Commands"],
        [it for it in entries if it.group == "Commands"],
    )


def below(binary: str, parent: Help) -> Iterator[Help]:
    for subcommand in parent.subcommands:
        child = read(binary, (*parent.words, subcommand.name))
        yield child
        yield from below(binary, child)


def prose(text: str) -> str:
    """Escapes what Markdown would take for markup, outside code."""
    parts = re.split(r"(`[^`]*`)", text)
    parts[::2] = [re.sub(r"([*<$])", r"\\\1", it) for it in parts[::2]]
    return "".join(parts)


def row(entry: Entry) -> str:
    variable = re.compile(r" ?\[env: (\w+)=?\]")
    names = [entry.name, *variable.findall(entry.text)]
    text = prose(variable.sub("", entry.text).replace(" Possible values:", ""))
    text = re.sub(r" - (\w+): ", r"<br>`\1`: ", text)
    cells = ["<br>".join(f"`{it}`" for it in names), text]
    return "| " + " | ".join(it.replace("|", r"\|") for it in cells) + " |"


def table(rows: list[str], first: str = "Flag") -> str:
    return "\n".join([f"| {first} | Meaning |", "|---|---|", *rows])


def link(heading: str) -> str:
    return f"[{heading}](#{heading.lower().replace(' ', '-')})"


def page(binary: str) -> str:
    top = read(binary, ())
    commands = list(below(binary, top))
    # The wording that most commands have stands for a shared flag. Any other stays with its command.
    candidates = [it for each in commands for it in each.entries if it.group in SHARED]
    shared: dict[tuple[str, str], Entry] = {}
    for entry in candidates:
        known = shared.setdefault((entry.group, entry.name), entry)
        if candidates.count(entry) > candidates.count(known):
            shared[entry.group, entry.name] = entry

    index = [f"| {link(it.name)} | {prose(it.text)} |" for it in top.subcommands]
    blocks = [INTRODUCTION, table(index, "Command")]
    for command in commands:
        name = " ".join(command.words)
        blocks.append(f"{'#' * (len(command.words) + 1)} {name}")
        if command.subcommands:
            blocks.append(prose(command.about))
            continue
        blocks += [f"`{' '.join(command.usage.split())}`", prose(command.about)]
        common = [it for it in command.entries if it in shared.values()]
        # A bare argument shows in the usage already.
        told = [it for it in command.entries if it.text or it.name.startswith("-")]
        if own := [row(it) for it in told if it not in common]:
            blocks.append(table(own))
        if groups := [it for it in LINKED if it in {entry.group for entry in common}]:
            blocks.append(f"Also: {', '.join(map(link, groups))}.")
    blocks.append("## Shared flags")
    for group in SHARED:
        rows = [row(it) for it in shared.values() if it.group == group]
        blocks += [f"### {group}", table(rows)]
    return "\n\n".join(blocks) + "\n"


if __name__ == "__main__":
    default = str(ROOT / "target/debug/windlass")
    PAGE.write_text(page(os.environ.get("WINDLASS_BINARY", default)))
