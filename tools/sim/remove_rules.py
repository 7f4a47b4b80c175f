#!/usr/bin/env python3
"""Takes each safety rule out of the product in turn, and reports what notices.

Run it from the root of a clean checkout. It edits source files and puts them back. Arguments pick
the rules whose names contain them. It fails if the removal of any rule goes unnoticed.
"""

import os
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

CARGO = os.environ.get("CARGO", "cargo")
SEEDS = int(os.environ.get("SEEDS", "2000"))

# A file under crates/, the text to find and its replacement. White space matches any white space.
Edit = tuple[str, str, str]

RULES: dict[str, list[Edit]] = {
    "A batch names its epoch": [
        (
            "shard/src/write.rs",
            "let checks = async {",
            (
                "let mut batch = batch;"
                "batch.epoch = owner.log.current().shard(batch.shard).map_or(batch.epoch, |it| it.epoch);"
                "let checks = async {"
            ),
        )
    ],
    "Put, then check": [
        (
            "shard/src/wal/writer.rs",
            'insist(&owner.env, "read the catalog tail", || owner.log.fresh()).await',
            "owner.log.current()",
        )
    ],
    "The check demands the same epoch": [
        (
            "shard/src/wal/writer.rs",
            "!owner.holds_in(&catalog, tenure.id())",
            "catalog.shard(batch.shard).is_none_or(|it| it.owner != Some(owner.me))",
        )
    ],
    "The owner remembers a batch's ID": [
        (
            "shard/src/ledger.rs",
            "if id < self.low_water {",
            "self.verdicts.remove(&id); if id < self.low_water {",
        )
    ],
    "IDs below the low-water mark are ignored": [
        ("shard/src/ledger.rs", "if id < self.low_water {", "if false {")
    ],
    "A batch resolved again gets a new ID": [
        (
            "ingest/src/progress.rs",
            "deadline: Instant,",
            "deadline: Instant, pub ids: Mutex<Vec<(u32, u64)>>,",
        ),
        (
            "ingest/src/progress.rs",
            "Self { deadline,",
            "Self { ids: Mutex::default(), deadline,",
        ),
        (
            "ingest/src/deliver.rs",
            "let (id, stamp) = (ticket.id, catalog.sequence());",
            (
                "let mut ids = self.progress.ids.lock(); ids.push((shard.id.0, ticket.id.0));"
                "let id = windlass_batch::BatchId(ids.iter().find(|it| it.0 == shard.id.0).unwrap().1);"
                "let stamp = catalog.sequence();"
            ),
        ),
        (
            "ingest/src/deliver.rs",
            "shared.tickets.low_water()",
            "windlass_batch::BatchId(0)",
        ),
    ],
    "Only the highest epoch may answer": [
        (
            "ingest/src/progress.rs",
            "deadline: Instant,",
            "deadline: Instant, pub saved: Arc<tokio::sync::Notify>,",
        ),
        (
            "ingest/src/progress.rs",
            "Self { deadline,",
            "Self { saved: Arc::default(), deadline,",
        ),
        (
            "ingest/src/progress.rs",
            "use std::time::Duration;",
            "use std::{sync::Arc, time::Duration};",
        ),
        (
            "ingest/src/deliver.rs",
            "answer = shared.network.call(&address, Service::Write, request.encode()) => answer,",
            """Ok(answer) = {
                let (network, saved, address) = (shared.network.clone(), progress.saved.clone(), address);
                let whole = catalog.database(self.database).is_some_and(|it| it.shards().len() == 1);
                let (sender, answer) = tokio::sync::oneshot::channel();
                shared.env.spawn(async move {
                    let answer = network.call(&address, Service::Write, request.encode()).await;
                    let reply = answer.as_ref().ok().and_then(|bytes| WriteReply::decode(bytes).ok());
                    if sender.send(answer).is_err() && whole && reply.is_some_and(|it| it.verdicts == [Verdict::Saved]) {
                        saved.notify_one();
                    }
                });
                answer
            } => answer,""",
        ),
        (
            "ingest/src/receiver.rs",
            "deliver(self, parcel, progress).await",
            (
                "(tokio::select! { it = deliver(self, parcel, progress) => it,"
                "() = progress.saved.notified() => Delivered::Saved })"
            ),
        ),
    ],
    "After a WAL may have been reached, only 504": [
        ("ingest/src/progress.rs", ".exposed += batches;", ".exposed = batches;"),
        (
            "ingest/src/progress.rs",
            "self.state.lock().exposed -= batches;",
            "if batches > 0 { self.state.lock().exposed = 0; }",
        ),
    ],
    "Flush nothing until replay is done": [
        (
            "shard/src/flush.rs",
            "tenure.reached(Phase::Serving)",
            "tenure.reached(Phase::Replaying)",
        )
    ],
    "Answer only if the claim is still the newest": [
        (
            "shard/src/takeover.rs",
            'insist(&owner.env, "read the catalog tail", || owner.log.fresh()).await',
            "owner.log.current()",
        )
    ],
    "A scan names its epoch": [
        (
            "shard/src/scan/run.rs",
            "let moved = ||",
            (
                "let id = owner.tenures().iter().map(|it| it.id()).find(|it| it.0 == id.0).unwrap_or(id);"
                "let moved = ||"
            ),
        ),
        # The query's sequence would tell the owner the same.
        (
            "shard/src/scan/run.rs",
            "owner.log.catch_up(sequence)",
            "owner.log.catch_up(sequence.min(Sequence(1)))",
        ),
    ],
    "A claim marks where earlier WALs end": [
        (
            "shard/src/wal/replay.rs",
            "from..until.expect(",
            "from..until.map(|_| Slot(u64::MAX)).expect(",
        )
    ],
    "A query begins with a read of the tail": [
        ("gather/src/query.rs", "self.log.fresh().await?", "self.log.current()")
    ],
    "A query catches up with its data's stamp": [
        ("gather/src/query.rs", "if stamp > planned_at {", "if false {")
    ],
    "The tail is read before a line is refused": [
        ("ingest/src/resolve.rs", "read_tail: false", "read_tail: true")
    ],
    "The check notices a drop": [
        ("shard/src/wal/writer.rs", "is_stale(&catalog, &batch)", "false")
    ],
    "A lower epoch never claims over a higher": [
        ("shard/src/claim.rs", "|| next.claimed() > Some(tenure.epoch)", ""),
    ],
    "A split seals the parent": [
        ("shard/src/claim.rs", "if manifest.sealed {", "if true {")
    ],
    "The watermark covers only settled slots": [
        ("shard/src/flush.rs", "holds.settled()", "holds.next()")
    ],
    "A WAL stays until every heir is past it": [
        (
            "shard/src/manifest.rs",
            "self.tenures.first().is_some_and(|oldest|",
            "self.tenures.last().is_some_and(|oldest|",
        )
    ],
    "An inherited segment stays until every heir lets go": [
        (
            "shard/src/sweep.rs",
            "for heir in heirs {",
            "for heir in heirs.into_iter().take(1) {",
        )
    ],
    "Expiry needs the store's clock too": [
        (
            "shard/src/clock/witnesses.rs",
            "(store.min(wall), store.max(wall))",
            "(store.min(wall).max(wall), wall)",
        ),
        # The count would stand in for it.
        ("shard/src/clock/witnesses.rs", "Steady::raise(&mut self.count, nanos);", ""),
    ],
    "Expiry never goes back before the recorded time": [
        (
            "shard/src/clock/witnesses.rs",
            "self.count.map_or(early, |count| count.now().min(late))",
            "early.min(late)",
        )
    ],
    "A jump of both clocks must stand": [
        (
            "shard/src/clock/witnesses.rs",
            "if since.elapsed() <",
            "if false && since.elapsed() <",
        )
    ],
    "The tail is read before rows are destroyed": [
        ("shard/src/clock/mod.rs", "self.log.fresh().await?;", "")
    ],
    "A deletion is retired only after a purge": [
        ("shard/src/retire.rs", "query.purge(database).await?;", "")
    ],
    "A purge waits for earlier batches": [
        ("shard/src/retire.rs", "while admitted", "while false && admitted")
    ],
    "A snapshot is not scanned past a retirement": [
        (
            "shard/src/scan/run.rs",
            "<= self.purged_at",
            "<= self.purged_at.max(Sequence(u64::MAX))",
        ),
        ("shard/src/scan/run.rs", "> help.sequence", "> Sequence(u64::MAX)"),
    ],
    "A join must support the level": [
        (
            "catalog/src/draft/cluster.rs",
            "if level < self.catalog.level {",
            "if false {",
        )
    ],
}


def cargo(*arguments: str) -> str:
    done = subprocess.run(
        [CARGO, *arguments], capture_output=True, text=True, check=False
    )
    if "could not compile" in done.stderr:
        sys.exit(done.stderr)
    return done.stdout


def apply(edit: Edit) -> None:
    file, old, new = Path("crates", edit[0]), edit[1], edit[2]
    pattern = r"\s*".join(map(re.escape, old.split()))
    text, count = re.subn(pattern, lambda _: new, file.read_text(), count=1)
    if count == 0:
        sys.exit(f"{file} no longer holds: {old}")
    file.write_text(text)


def try_without(rule: str) -> bool:
    """Prints a row of the table, and returns whether anything noticed."""
    originals = {
        file: file.read_text()
        for file in (Path("crates", edit[0]) for edit in RULES[rule])
    }
    try:
        for edit in RULES[rule]:
            apply(edit)
        packages = ["-p", "windlass-sim", "-p", "windlass-shard"]
        targets = ["--test", "sim", "--test", "shard", "--no-fail-fast"]
        tests = cargo("test", *packages, *targets, "--", "--skip", "seeds::")
        seeds = cargo(
            "run",
            "-p",
            "windlass-sim",
            "--",
            f"--count={SEEDS}",
            f"--max-failures={SEEDS}",
            "--threads=4",
        )
    finally:
        for file, text in originals.items():
            file.write_text(text)
    failed = sorted(re.findall(r"^test \w+::(\w+) \.\.\. FAILED", tests, re.MULTILINE))
    complaints = dict(
        re.findall(r"^seed (\d+): (?:at \S+ )?([^:\n]*)", seeds, re.MULTILINE)[::-1]
    )
    kinds = Counter(re.sub(r" \d+", "", complaint) for complaint in complaints.values())
    counts = ", ".join(f"{kind}: {count}" for kind, count in kinds.most_common())
    print(
        f"| {rule} | {', '.join(failed) or 'none'} | {len(complaints)} ({counts}) |",
        flush=True,
    )
    return bool(failed or complaints)


def main() -> None:
    print(
        f"| Rule removed | Staged races that fail | Random seeds of {SEEDS} that fail |\n|---|---|---|"
    )
    chosen = [
        rule for rule in RULES if any(word in rule for word in sys.argv[1:] or [""])
    ]
    noticed = [try_without(rule) for rule in chosen]
    sys.exit(not all(noticed))


if __name__ == "__main__":
    main()
