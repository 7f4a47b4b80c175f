"""What happens to the cluster while the clients work."""

from __future__ import annotations

import contextlib
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from rig import Rig, Service

from client import call, query

FAULTS = [
    "kill owner",
    "pause owner",
    "cut owner off",
    "kill store",
    "wipe owner",
    "pause coordinator",
    "cut owner from store",
    "wipe store",
    "stop owner",
    "cut owner from nodes",
    "kill zone",
    "pause store",
    "cut owner one way",
    "kill coordinator",
    "cut zone off",
    "kill subscriber",
    "pause zone",
    "wipe all nodes",
    "cut store off",
    "kill everything",
]


@contextlib.contextmanager
def phase(rig: Rig, kind: str, name: str) -> Iterator[None]:
    start = time.monotonic()
    print(f"{start:.1f} {name}", flush=True)
    try:
        yield
    finally:
        rig.recorder.add(kind, start, name=name)


def victims(rig: Rig, fault: str, pick: random.Random) -> list[Service]:
    port, zone = pick.choice(rig.nodes).port, pick.choice("abc")
    names = [pick.choice(rig.nodes).name]
    if "owner" in fault:
        shards = query(port, "plant", "SELECT owner FROM system.shards").json() or []
        names = [it["owner"] for it in shards if "owner" in it] or names
    elif "coordinator" in fault:
        names = [
            (call(port, "GET", "/api/cluster").json() or {}).get("coordinator", "")
        ]
    elif "store" in fault:
        return [pick.choice(rig.stores)]
    elif "subscriber" in fault:
        names = ["subscriber"]
    elif "zone" in fault:
        return [service for service in rig.services if service.zone == zone]
    else:
        return rig.nodes + rig.stores * ("everything" in fault)
    name = pick.choice(names)
    return [it for it in rig.services if it.name == name] or rig.nodes[:1]


def strike(rig: Rig, fault: str, pick: random.Random) -> None:
    hit, seconds = victims(rig, fault, pick), pick.choice([0.5, 2, 4, 8])
    with phase(rig, "fault", f"{fault} for {seconds} s: {[it.name for it in hit]}"):
        match fault.split()[0]:
            case "pause":
                for number in (signal.SIGSTOP, signal.SIGCONT):
                    for service in hit:
                        service.send(number)
                    time.sleep(seconds * (number == signal.SIGSTOP))
            case "cut":
                others = rig.nodes * ("from store" not in fault)
                others += rig.stores * ("from nodes" not in fault)
                rig.cut(
                    hit, [it for it in others if it not in hit], "one way" not in fault
                )
                time.sleep(seconds)
                rig.heal()
            case verb:
                rig.stop(hit, signal.SIGTERM if verb == "stop" else signal.SIGKILL)
                for service in hit if verb == "wipe" else []:
                    rig.wipe(service)
                time.sleep(seconds / 2)
        rig.start(rig.services)


def faults(
    rig: Rig, seconds: float, pick: random.Random, kinds: list[str] = FAULTS
) -> None:
    deadline, deck = time.monotonic() + seconds, list[str]()
    while time.monotonic() < deadline:
        deck = deck or pick.sample(kinds, len(kinds))
        time.sleep(pick.uniform(1, 5))
        strike(rig, deck.pop(), pick)


def run(rig: Rig, program: Path, name: str, *words: str) -> None:
    start = time.monotonic()
    done = rig.command(program, *words)
    rig.recorder.add(
        "command", start, name=name, code=done.returncode, said=done.stdout
    )
    if done.returncode:
        raise RuntimeError(f"{name} failed: {done.stdout[-2000:]}")


def roll(rig: Rig, new: Path, target: Path) -> None:
    """The judge is off, since it weighs CPU and latency on a machine that others share."""
    version = rig.command(target, "--version").stdout.split()[1]
    words = [
        "upgrade",
        "roll",
        "--to",
        version,
        "--no-judge",
        "--exec",
        rig.install(target),
    ]
    stores = ["--store", rig.env["WINDLASS_STORE"], "--store-exec", rig.install(target)]
    with phase(rig, "planned", f"roll to {version}"):
        run(rig, new, f"roll to {version}", *words, *stores)


def upgrade(rig: Rig, new: Path) -> None:
    roll(rig, new, new)
    (rig.folder / "new").touch()
    with phase(rig, "planned", "raise"):
        time.sleep(5)
        # Faults and a crowded machine look like a bad release, for which the cluster sets holds.
        for hold in ("figures", "answers"):
            if f"`{hold}`" in (said := rig.command(new, "upgrade", "status").stdout):
                print(said, rig.command(new, "upgrade", "resume", hold).stdout)
        run(rig, new, "raise", "upgrade", "finalize")
        time.sleep(25)


def there_and_back(
    rig: Rig, old: Path, new: Path, rough: float, pick: random.Random
) -> None:
    """With `rough`, so many seconds of faults come at each level, and during the lowering."""
    with phase(rig, "planned", "on the old release"):
        time.sleep(15)
    faults(rig, rough, pick)
    upgrade(rig, new)
    faults(rig, rough, pick)
    version = rig.command(old, "--version").stdout.split()[1]
    if rough:
        begun = call(rig.nodes[0].port, "POST", f"/api/upgrade/lower?to={version}")
        print("lowering:", begun.status, flush=True)
        faults(rig, rough, pick)
    with phase(rig, "planned", "lower"):
        run(rig, new, "lower", "upgrade", "lower", "--to", version)
        (rig.folder / "new").unlink()
        time.sleep(5)
    roll(rig, new, old)
    with phase(rig, "planned", "back on the old release"):
        time.sleep(10)
    faults(rig, rough, pick)
