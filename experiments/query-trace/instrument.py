#!/usr/bin/env python3
"""Puts the marks into the tree, or takes them out: instrument.py on|off"""

import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
G = "windlass_gather::marks::"
EARLY = "crate::marks::mark((early.0.id.0, 0), "
OPEN = G + "mark((open.query.0, open.shard.into()), "
# In each file, some text and what it becomes, with @ for the text itself.
EDITS = {
    "gather/src/lib.rs": [
        (
            "mod members;",
            '#[path = "../../../experiments/query-trace/marks.rs"] pub mod marks; @',
        ),
    ],
    "gather/src/query.rs": [
        ("let mut result = pin!(MaybeDone", EARLY + '"begin", 0); @'),
        (
            "pin!(self.log.fresh())",
            f'pin!(self.log.fresh().inspect(|_| {EARLY}"tail", 0)))',
        ),
        ("return Ok(result.take_output()", EARLY + '"end", 0); @'),
        (
            "Ok(attempt(self.query(early.0.underway.clone(), tail)).await)",
            f'{EARLY}"again", 0); @.inspect(|_| {EARLY}"end", 0))',
        ),
        (
            "let planned = self.0.tables.lock().get(&scan.table)",
            'crate::marks::mark((self.0.id.0, 0), "bound", self.0.catalog.database(database).map_or(10, |it| crate::marks::fleet(&it.name, &scan))); @',
        ),
    ],
    "gather/src/offer.rs": [
        (
            "Cursor::open(reader, to, cursor, request).await",
            'crate::marks::mark((query.0, shard.id.into()), "send", usize::from(to.incarnation != asker)); let opened = @; crate::marks::mark((query.0, shard.id.into()), "reply", 0); opened',
        ),
    ],
    "shard/src/scan/mod.rs": [
        ("let pinned = match timeout(", OPEN + '"got", 0); @'),
        (
            "run::pin(owner, &open, terms))",
            G + "SCAN.scope((open.query.0, open.shard.into()), @)",
        ),
    ],
    "shard/src/scan/run.rs": [
        ("if owner.log.is_mirror() {", OPEN + '"catalog", 0); @'),
        ("let burden = pin.pin.burden", OPEN + '"pinned", 0); @'),
        (
            "let begin = async {",
            f'@ running.size().await?; {OPEN}"planned", run.segments.len());',
        ),
        (
            "start = begin =>",
            f'start = futures::FutureExt::inspect(begin, |_| {OPEN}"scanned", 0)) =>',
        ),
    ],
    "shard/src/stream/follow.rs": [
        ("let (mut push, mut is_own", G + 'of_scan("turn", 0); @'),
        ("let Ok(fetched) = fetched else", G + 'of_scan("fetched", 0); @'),
        ("fetching.is_current.store(true", G + 'of_scan("applied", bytes); @'),
    ],
}

for name, edits in EDITS.items():
    path = HERE.parents[1] / "crates" / name
    before = text = path.read_text()
    for old, new in edits:
        marked = new.replace("@", old)
        text = text.replace(marked, old)
        if sys.argv[1] == "on":
            assert text.count(old) == 1, (name, old)
            text = text.replace(old, marked)
    if text != before:
        path.write_text(text)
