"""Times `windlass subscribe` on messages of QoS 1 that wait at mosquitto, beside `mosquitto_sub`, which saves nothing.

WINDLASS_BINARY=target/release/windlass python tests/clients/time_mqtt.py
"""

# mypy: allow-untyped-calls
import contextlib
import json
import subprocess
import tempfile
import time
from pathlib import Path

from local_cluster import START_NS, started
from test_mqtt import Broker, await_count, stopped

MESSAGES = 50_000


def payload(format: str, number: int, fields: int) -> str:
    values = {f"f{at}": (number * 7 + at) % 9973 / 10 for at in range(fields)}
    if format == "json":
        return json.dumps({"time": START_NS + number, "id": number % 1000, **values})
    spelt = ",".join(f"{name}={value}" for name, value in values.items())
    return f"t,id={number % 1000} {spelt} {START_NS + number}"


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.ExitStack() as cleanup,
        started() as cluster,
    ):
        broker = Broker(Path(folder), cleanup)
        broker.start()
        for format, fields in [("line", 2), ("line", 50), ("json", 2), ("json", 50)]:
            db, flags = (
                f"{format}{fields}",
                f"--format {format} --topic {format}{fields}",
            )
            flags += " --table t --tags id" * (format == "json")
            client = ["-h", "127.0.0.1", "-p", str(broker.port), "-q", "1", "-t", db]
            rival = ["mosquitto_sub", *client, "-V", "5", "-c", "-i", f"rival-{db}"]
            subprocess.run([*rival, "-E"], check=True)
            stopped(broker.subscriber(cluster, db, flags, db))
            text = "".join(payload(format, it, fields) + "\n" for it in range(MESSAGES))
            subprocess.run(
                ["mosquitto_pub", *client, "-l"], input=text.encode(), check=True
            )
            began = time.time()
            subscriber = broker.subscriber(cluster, db, flags, db)
            await_count(cluster, db, "t", MESSAGES)
            ours, _, began = time.time() - began, stopped(subscriber), time.time()
            subprocess.run(
                [*rival, "-C", str(MESSAGES)], stdout=subprocess.DEVNULL, check=True
            )
            rates = (
                f"{MESSAGES / ours:.0f} against {MESSAGES / (time.time() - began):.0f}"
            )
            print(f"{format}, {fields} fields: {rates} messages a second", flush=True)


if __name__ == "__main__":
    main()
