"""A frame gives the same table by each way in as it does by line protocol, and nothing is misfiled."""

import asyncio
import contextlib
import gzip
import io
import json
import os
import random
import re
import struct
import subprocess
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import adbc_driver_flightsql.dbapi
import adbc_driver_postgresql.dbapi
import asyncpg
import pandas as pd
import polars as pl
import psycopg
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from addresses import uri
from local_cluster import START_NS, Cluster, Reply, started

TAGS = ["id", "Site, name"]
KINDS = {
    "float64": pa.float64(),
    "int64": pa.int64(),
    "uint64": pa.uint64(),
    "bool": pa.bool_(),
    "utf8": pa.string(),
}
LETTERS = ["a", "B", " ", ",", "=", '"', "é", "\\x", "7", "'", ";", "\t."]
START = datetime.fromtimestamp(START_NS // 10**9, UTC).replace(tzinfo=None)


def random_frame(seed: int, kinds: list[str]) -> Any:
    """Its times are whole microseconds, as PostgreSQL's are."""
    draw = random.Random(seed)

    def text(letters: list[str]) -> str:
        return "".join(draw.choices(letters, k=draw.randrange(12)))

    def real() -> float:
        exotic = struct.unpack("d", struct.pack("Q", draw.getrandbits(62)))[0]
        short = round(draw.uniform(-2000, 2000), draw.randrange(9))
        return float(draw.choices([short, exotic, -0.0, 1e300], [20, 3, 1, 1])[0])

    values: dict[str, Callable[[], Any]] = {
        "float64": real,
        "int64": lambda: draw.randrange(-(2**63), 2**63) >> draw.randrange(64),
        "uint64": lambda: draw.getrandbits(64) >> draw.randrange(64),
        "bool": lambda: draw.random() < 0.5,
        "utf8": lambda: text([*LETTERS, "\n", "\r", "\\", "\\N", "\\."]),
    }
    rows = draw.choice([1, 50, 3000])
    micros = draw.sample(range(-(10**9), 10**15), rows)
    columns = {"time": pa.array(micros, pa.timestamp("us"))}
    for tag in TAGS:
        pool = [None, *(f"t{text(LETTERS)}" for _ in range(5))]
        columns[tag] = pa.array(draw.choices(pool, k=rows), pa.string())
    for at, kind in enumerate(kinds * draw.randint(1, 3)):
        gaps = draw.choice([0, 0.3, 0.95]) * (at > 0)
        cells = [None if draw.random() < gaps else values[kind]() for _ in range(rows)]
        columns[f"{kind} é={at}"] = pa.array(cells, KINDS[kind])
    return pa.table(dict(draw.sample(list(columns.items()), len(columns))))


def as_lines(frame: Any) -> str:
    def name(text: str) -> str:
        return "".join(f"\\{it}" if it in ",= \\" else it for it in text)

    def value(column: str, cell: Any) -> str:
        if isinstance(cell, str):
            return '"' + cell.replace("\\", "\\\\").replace('"', '\\"') + '"'
        return repr(cell) + {"in": "i", "ui": "u"}.get(column[:2], "")

    lines = []
    times = frame["time"].cast(pa.int64()).to_pylist()
    for row, micros in zip(frame.drop_columns("time").to_pylist(), times, strict=True):
        given = {key: cell for key, cell in row.items() if cell is not None}
        tags = [f",{name(key)}={name(given.pop(key))}" for key in TAGS if key in given]
        fields = [f"{name(key)}={value(key, cell)}" for key, cell in given.items()]
        lines.append(f"t{''.join(tags)} {','.join(fields)} {micros * 1000}")
    return "\n".join(lines)


def stream(frame: Any, rows: int | None = None, **options: Any) -> bytes:
    sink = io.BytesIO()
    chosen = pa.ipc.IpcWriteOptions(**options)
    with pa.ipc.new_stream(sink, frame.schema, options=chosen) as writer:
        writer.write_table(frame, rows)
    return sink.getvalue()


def parquet(frame: Any, **options: Any) -> bytes:
    sink = io.BytesIO()
    pq.write_table(frame, sink, **options)
    return sink.getvalue()


def post(cluster: Cluster, db: str, body: Any, **parameters: str) -> Reply:
    query = urlencode({"db": db, "table": "t", **parameters})
    return cluster.call("POST", f"/api/v3/write_table?{query}", body)


def saved(reply: Reply) -> None:
    assert reply.status == 204, reply.body


def flight(cluster: Cluster, db: str, token: str | None = None) -> Any:
    options = {
        "adbc.flight.sql.authorization_header": f"Bearer {token or cluster.token}",
        "adbc.flight.sql.rpc.call_header.database": db,
    }
    address = cluster.url().replace("http://", "grpc://")
    return adbc_driver_flightsql.dbapi.connect(address, options, autocommit=True)


def ingest(link: Any, frame: Any, mode: str = "append") -> int:
    with link, link.cursor() as cursor:
        count: int = cursor.adbc_ingest("t", frame, mode=mode)
        if link._commit_supported:
            link.commit()
        return count


def listed(frame: Any) -> str:
    return ", ".join(f'"{name}"' for name in frame.column_names)


def copy(cluster: Cluster, db: str, frame: Any, format: str) -> None:
    types = {
        "ti": "timestamp",
        "fl": "float8",
        "in": "int8",
        "ui": "numeric",
        "bo": "bool",
    }
    with psycopg.connect(uri(cluster, db)) as link, link.cursor() as cursor:
        with cursor.copy(
            f"COPY t ({listed(frame)}) FROM STDIN (FORMAT {format})"
        ) as pipe:
            pipe.set_types([types.get(name[:2], "text") for name in frame.column_names])
            if format == "csv":
                pipe.write(as_csv(frame))
            for row in frame.to_pylist() if format != "csv" else []:
                pipe.write_row(
                    [
                        Decimal(cell) if key[:2] == "ui" and cell is not None else cell
                        for key, cell in row.items()
                    ]
                )
        assert cursor.rowcount == len(frame)


def as_csv(frame: Any) -> bytes:
    sink = io.BytesIO()
    pyarrow.csv.write_csv(frame, sink, pyarrow.csv.WriteOptions(include_header=False))
    return sink.getvalue()


def command(cluster: Cluster, db: str, body: bytes, *flags: str) -> Any:
    reach = ["--url", cluster.url(), "--token", cluster.token, "--db", db]
    argv = [os.environ["WINDLASS_BINARY"], "write", *reach, "--table", "t", *flags]
    return subprocess.run(argv, input=body, capture_output=True, check=False)


def loaded(ran: Any) -> None:
    assert ran.returncode == 0, ran.stderr


def recast(frame: Any) -> Any:
    """In the other types that libraries have for the same values."""
    fields = {
        "id": pa.dictionary(pa.int8(), pa.string()),
        TAGS[1]: pa.string_view(),
        "time": pa.timestamp("ns", "Europe/Oslo"),
    }
    large = {
        name: pa.large_string()
        for name in frame.column_names
        if name.startswith("utf8")
    }
    return frame.cast(
        pa.schema(
            (it.name, {**fields, **large}.get(it.name, it.type)) for it in frame.schema
        )
    )


WAYS: dict[str, Callable[[Cluster, str, Any], Any]] = {
    "arrow": lambda cluster, db, frame: saved(post(cluster, db, stream(frame))),
    "arrow_in_small_batches": lambda cluster, db, frame: saved(
        post(cluster, db, iter([stream(recast(frame), 7, compression="lz4")]))
    ),
    "parquet": lambda cluster, db, frame: saved(post(cluster, db, parquet(frame))),
    "parquet_of_spark": lambda cluster, db, frame: saved(
        post(
            cluster,
            db,
            parquet(frame, use_deprecated_int96_timestamps=True, row_group_size=20),
        )
    ),
    "flight": lambda cluster, db, frame: ingest(flight(cluster, db), recast(frame)),
    "copy_text": lambda cluster, db, frame: copy(cluster, db, frame, "text"),
    "copy_csv": lambda cluster, db, frame: copy(cluster, db, frame, "csv"),
    "copy_binary": lambda cluster, db, frame: copy(cluster, db, frame, "binary"),
    "adbc_postgres": lambda cluster, db, frame: ingest(
        adbc_driver_postgresql.dbapi.connect(uri(cluster, db)), frame
    ),
    "command": lambda cluster, db, frame: loaded(command(cluster, db, parquet(frame))),
    "command_row_by_row": lambda cluster, db, frame: loaded(
        command(cluster, db, parquet(frame, use_deprecated_int96_timestamps=True))
    ),
}


def create(cluster: Cluster, db: str, fields: dict[str, str], tags: list[str]) -> None:
    listing = [{"name": name, "type": kind} for name, kind in fields.items()]
    cluster.configure(
        "POST", "/api/v3/configure/table", db=db, table="t", tags=tags, fields=listing
    )


def export(cluster: Cluster, db: str) -> bytes:
    reply = cluster.sql(db, "SELECT * FROM t ORDER BY time", "csv")
    assert reply.status == 200, reply.body
    return reply.body


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("seed", range(6))
def test_a_frame_gives_the_table_that_its_lines_give(
    cluster: Cluster, db: str, way: str, seed: int
) -> None:
    # That driver has no type for them.
    kinds = [it for it in KINDS if it != "uint64" or way != "adbc_postgres"]
    frame = random_frame(seed, kinds)
    fields = {
        name: name.split()[0]
        for name in frame.column_names
        if name not in ["time", *TAGS]
    }
    for each in (db, f"{db}_lines"):
        create(cluster, each, fields, TAGS)
    cluster.write(f"{db}_lines", as_lines(frame))
    WAYS[way](cluster, db, frame)
    assert export(cluster, db) == export(cluster, f"{db}_lines")
    assert cluster.sql(db, "SELECT count(*) AS n FROM t").json() == [{"n": len(frame)}]


@pytest.mark.parametrize("seed", range(6))
def test_a_new_table_gets_the_columns_that_lines_give_it(
    cluster: Cluster, db: str, seed: int
) -> None:
    frame = random_frame(seed, list(KINDS)).drop_columns(TAGS[1])
    cluster.write(f"{db}_lines", as_lines(frame))
    saved(post(cluster, db, stream(frame), tags="id"))
    kinds = "SELECT column_name, column_kind, data_type FROM information_schema.columns WHERE table_name = 't' ORDER BY 1"
    assert cluster.sql(db, kinds).json() == cluster.sql(f"{db}_lines", kinds).json()
    assert export(cluster, db) == export(cluster, f"{db}_lines")


@pytest.mark.parametrize(
    "format",
    ["text", "csv, HEADER", "binary", "csv, DELIMITER ';', NULL 'NA', ESCAPE E'\\\\'"],
)
def test_what_copy_gives_it_takes_back(cluster: Cluster, db: str, format: str) -> None:
    frame = random_frame(5, list(KINDS))
    fields = {
        name: name.split()[0]
        for name in frame.column_names
        if name not in ["time", *TAGS]
    }
    for each in (db, f"{db}_copy"):
        create(cluster, each, fields, TAGS)
    saved(post(cluster, db, stream(frame)))
    with (
        psycopg.connect(uri(cluster, db)) as source,
        psycopg.connect(uri(cluster, f"{db}_copy")) as target,
    ):
        with source.cursor().copy(f"COPY t TO STDOUT (FORMAT {format})") as out:
            data = b"".join(out)
        names = ", ".join(f'"{it}"' for it in sorted(frame.column_names))
        listed = "" if "HEADER" in format else f"({names})"
        with target.cursor().copy(
            f"COPY public.t {listed} FROM STDIN (FORMAT {format})"
        ) as pipe:
            pipe.write(data)
    assert export(cluster, f"{db}_copy") == export(cluster, db)


def readings(rows: int = 4, **columns: Any) -> Any:
    """Of two devices."""
    times = pa.array(
        [START_NS + row // 2 * 10**9 for row in range(rows)], pa.timestamp("ns")
    )
    usual = {"time": times, "id": ["a", "b"] * (rows // 2), "kw": [1.5] * rows}
    return pa.table(
        {key: it for key, it in {**usual, **columns}.items() if it is not None}
    )


def count(cluster: Cluster, db: str) -> int:
    reply = cluster.sql(db, "SELECT count(*) AS n FROM t")
    return int(reply.json()[0]["n"]) if reply.status == 200 else 0


@pytest.mark.parametrize(
    ("frame", "parameters", "cause"),
    [
        (readings(), {"tags": ""}, "row 2 would overwrite"),
        (readings(id=[1, 2, 1, 2]), {}, "row 2 would overwrite"),
        (readings(time=None), {}, "need a column called time"),
        (readings(), {"tags": "device"}, "need a column called device"),
        (readings(), {"tag": "id"}, "unknown field"),
        (readings(kw=None), {}, "need a field"),
        (readings(kw=[[1.5]] * 4), {}, "no field can be"),
        (readings(time=[1.5] * 4), {}, "cannot take Float64"),
        (readings(time=[10**15] * 4), {"precision": "s"}, "64 bits"),
        (readings(time=[datetime.fromisoformat("2400-01-01")] * 4), {}, "time"),
        (
            readings(time=[datetime.fromisoformat("2400-01-01").date()] * 4),
            {},
            "column 'time'",
        ),
        (readings(kw=[1, 2, float("inf"), 4]), {"accept_partial": "false"}, "row 3"),
        (readings(0), {}, "no rows"),
    ],
)
def test_a_frame_that_would_be_misfiled_leaves_nothing(
    cluster: Cluster, db: str, frame: Any, parameters: dict[str, str], cause: str
) -> None:
    reply = post(cluster, db, stream(frame), **parameters)
    assert (reply.status, cause in json.loads(reply.body)["error"]) == (400, True), (
        reply.body
    )
    assert cluster.sql(db, "SELECT * FROM t").status in (400, 404)


def test_a_value_must_fit_its_column_exactly(cluster: Cluster, db: str) -> None:
    cluster.write(db, 't,id=a kw=1,n=1i,s="on" 1')
    unfit: list[dict[str, Any]] = [
        {"kw": ["1.5"] * 4},
        {"n": [1.5] * 4},
        {"kw": [2**53 + 1] * 4},
        {"s": [1] * 4},
    ]
    for columns in unfit:
        reply = post(cluster, db, stream(readings(**columns)))
        assert (
            reply.status,
            f"column '{next(iter(columns))}'" in json.loads(reply.body)["error"],
        ) == (400, True)
    assert post(cluster, db, stream(readings(s=["on"] * 4)), tags="id,s").status == 400
    assert count(cluster, db) == 1
    gaps = pa.array([None] * 4, pa.float64())
    saved(post(cluster, db, stream(readings(kw=[2] * 4, n=[3.0] * 4, s=gaps))))
    assert cluster.sql(db, "SELECT sum(kw) AS kw, sum(n) AS n FROM t").json() == [
        {"kw": 9, "n": 13}
    ]


def test_bad_rows_are_listed_and_the_others_are_saved(
    cluster: Cluster, db: str
) -> None:
    cluster.configure(
        "POST", "/api/v3/configure/database", db=db, retention_period="3650d"
    )
    now = datetime.now(UTC)
    times = [now, None, now - timedelta(days=4000), now, now, now]
    frame = readings(
        6,
        time=times,
        id=["a", "b", "c", "d", "e\n", "f"],
        kw=[1, 1, 1, float("nan"), 1, None],
    )
    answer = json.loads(post(cluster, db, stream(frame), tags="id").body)
    causes = {it["line_number"]: it["error_message"] for it in answer["data"]}
    assert (list(causes), answer["refused_lines"], count(cluster, db)) == (
        [2, 3, 4, 5],
        4,
        1,
    )
    assert all(
        word in causes[row]
        for row, word in {2: "NULL", 3: "retention", 4: "NaN", 5: "line break"}.items()
    )


def test_a_body_that_is_cut_short_or_too_large_is_refused(
    cluster: Cluster, db: str
) -> None:
    whole = stream(readings())
    for body in [
        b"",
        b"t v=1",
        whole[:-8],
        whole[:-30],
        whole + b"x",
        parquet(readings())[:-1],
    ]:
        assert post(cluster, db, body).status == 400
    assert post(cluster, db, b"PAR1" + bytes(33 << 20)).status == 413
    huge = readings(2, s=["x" * (600 << 20), ""])
    assert post(cluster, db, stream(huge, compression="zstd")).status == 413
    assert count(cluster, db) == 0
    target = f"/api/v3/write_table?db={db}&table=t"
    saved(
        cluster.call("POST", target, gzip.compress(whole), {"Content-Encoding": "gzip"})
    )


def test_a_long_load_that_fails_says_how_much_it_saved(
    cluster: Cluster, db: str
) -> None:
    frame = readings(500_000)
    reply = post(cluster, db, stream(frame, 10_000)[:-100])
    assert reply.status == 400
    assert 0 < json.loads(reply.body)["saved_rows"] == count(cluster, db) < len(frame)
    repeated = pa.concat_tables([frame, readings(2, kw=[7.0] * 2)])
    with pytest.raises(
        adbc_driver_flightsql.dbapi.Error,
        match="overwrite.*the first \\d+ rows were saved",
    ):
        ingest(flight(cluster, db), pa.Table.from_batches(repeated.to_batches(10_000)))
    assert cluster.sql(db, "SELECT max(kw) AS kw FROM t").json() == [{"kw": 1.5}]
    saved(post(cluster, db, stream(repeated), overwrite="true"))
    assert count(cluster, db) == len(frame)


def test_each_way_takes_the_grant_to_write_and_no_other(
    cluster: Cluster, db: str
) -> None:
    cluster.write(db, "t,id=a kw=1 1")
    reach = ["--url", cluster.url(), "--token", cluster.token]
    for grant, rows in [("--read", 1), ("--write", 5)]:
        argv = [
            os.environ["WINDLASS_BINARY"],
            "token",
            "create",
            f"{db}{grant}",
            grant,
            db,
            *reach,
        ]
        token = subprocess.check_output(argv, text=True).strip()
        headers = {"Authorization": f"Bearer {token}"}
        reply = cluster.call(
            "POST", f"/api/v3/write_table?db={db}&table=t", stream(readings()), headers
        )
        refusals = [reply.status == 403]
        try:
            ingest(flight(cluster, db, token), readings())
        except adbc_driver_flightsql.dbapi.Error as error:
            refusals.append("may not write" in str(error))
        try:
            with (
                psycopg.connect(uri(cluster, db, token)) as link,
                link.cursor().copy("COPY t (time, id, kw) FROM STDIN") as pipe,
            ):
                pipe.write_row([START, "a", 2.5])
        except psycopg.errors.InsufficientPrivilege:
            refusals.append(True)
        assert (refusals, count(cluster, db)) == (
            [True] * 3 if rows == 1 else [False],
            rows,
        )


def test_the_modes_of_an_ingest(cluster: Cluster, db: str) -> None:
    for mode, refusal in [
        ("append", "not found"),
        ("create", None),
        ("create", "already exists"),
        ("create_append", None),
        ("replace", "replace"),
    ]:
        if refusal is None:
            assert ingest(flight(cluster, db), readings(), mode) == 4
            continue
        with pytest.raises(adbc_driver_flightsql.dbapi.Error, match=refusal):
            ingest(flight(cluster, db), readings(), mode)
    assert count(cluster, db) == 4


@pytest.mark.parametrize("driver", ["flight", "postgres"])
def test_pandas_and_polars_write_and_read_by_their_own_calls(
    cluster: Cluster, farm: str, driver: str
) -> None:
    frame = readings(n=[1, 2, 3, 4], ok=[True, None, False, True])
    frame = frame.set_column(0, "time", frame["time"].cast(pa.timestamp("us")))
    query = "SELECT time, id, kw, n, ok FROM {} ORDER BY time, id"
    with (
        flight(cluster, farm)
        if driver == "flight"
        else adbc_driver_postgresql.dbapi.connect(uri(cluster, farm)) as link
    ):
        for half, mode in [(frame[:2], "fail"), (frame[2:], "append")]:
            half.to_pandas(types_mapper=pd.ArrowDtype).to_sql(
                "by_pandas", link, if_exists=mode, index=False
            )
            pl.DataFrame(half).write_database(
                "by_polars", link, if_table_exists=mode, engine="adbc"
            )
        assert (
            pd.read_sql(
                query.format("by_polars"), link, dtype_backend="pyarrow"
            ).to_dict("records")
            == frame.to_pylist()
        )
        assert (
            pl.read_database(query.format("by_pandas"), link).to_dicts()
            == frame.to_pylist()
        )
        assert len(pd.read_sql_table("by_pandas", link)) == 4
    # An append makes the table that it lacks, as in the guide.
    with (
        flight(cluster, farm)
        if driver == "flight"
        else adbc_driver_postgresql.dbapi.connect(uri(cluster, farm), autocommit=True)
    ) as link:
        pl.DataFrame(frame).write_database(
            "New", link, if_table_exists="append", engine="adbc"
        )
        assert len(pl.read_database(query.format('"New"'), link)) == 4


def test_integers_are_not_saved_as_the_bits_of_floats(
    cluster: Cluster, db: str
) -> None:
    cluster.write(db, "t,id=a kw=1,n=1i 1")
    unfit: list[dict[str, Any]] = [
        {"kw": [0, 1, 2, 3]},
        {"kw": [0, -1, 2, 3]},
        {"n": [1.0, 2.0, 3.5, -4.0]},
        {"n": pa.array([1500, 3, 0, -4], pa.float32())},
        {"kw": pa.array([5_000_000, 7, 0, 1], pa.int32())},
        {"kw": ["12.5", "1500", "-1e3", "0.25"]},
        {"kw": ["good", "tripping", "good", "good"]},
        {"id": [7, 8, 7, 8]},
        {"kw": [START_NS] * 4},
        {"n": ["tripping"] * 4},
        {"time": [1, 2, 3, 4]},
        {"time": [START_NS // 1000 + it * 10**6 for it in range(4)]},
        {"time": [1_740_787_200 + it for it in range(4)]},
        {"time": [1_740_787_200_000 + 1000 * it for it in range(4)]},
    ]
    for columns in unfit:
        # The driver is told that `n` takes only whole numbers, and refuses others itself.
        why = (
            "COPY Writer from Arrow type"
            if "n" in columns
            else "another type|NaN|zero byte"
        )
        with pytest.raises(adbc_driver_postgresql.dbapi.Error, match=why):
            ingest(
                adbc_driver_postgresql.dbapi.connect(uri(cluster, db)),
                readings(**columns),
            )
    others: dict[str, list[Any]] = {
        "float8": [1.0, 2.0, 3.5, -4.0],
        "float4": [1500.0, 3.0, 0.0, -4.0],
        "text": ["tripping"] * 4,
    }
    for kind, values in others.items():
        with (
            psycopg.connect(uri(cluster, db), autocommit=True) as link,
            pytest.raises(psycopg.Error, match="another type"),
            link.cursor().copy(
                "COPY t (time, id, n) FROM STDIN (FORMAT binary)"
            ) as copy,
        ):
            copy.set_types(["timestamp", "text", kind])
            for second, value in enumerate(values):
                copy.write_row((datetime(2025, 3, 1, 0, 0, second), "a", value))
    assert count(cluster, db) == 1


def test_binary_values_are_read_by_the_types_that_their_client_has_shown(
    cluster: Cluster, db: str
) -> None:
    cluster.write(db, "t,id=a kw=1,n=1i,u=1u 1")
    early = [datetime.fromisoformat(f"2000-01-02 00:00:0{it}.25") for it in range(3)]
    odd = 4_600_000_000_000_000_000
    with adbc_driver_postgresql.dbapi.connect(
        uri(cluster, db), autocommit=True
    ) as link:
        cursor = link.cursor()
        for at, (kw, n) in enumerate([(-3, 4.0), (5e-324, odd)]):
            row = {"time": early[at], "id": 7, "kw": kw, "n": n, "u": 9}
            cursor.adbc_ingest("t", pa.Table.from_pylist([row]), mode="create_append")
        unfit: list[dict[str, Any]] = [{"n": [1e30] * 4}, {"kw": ["ABC/EFGH"] * 4}]
        for columns in unfit:
            with pytest.raises(link.Error, match="cannot take|not be kept exactly"):
                cursor.adbc_ingest("t", readings(**columns), mode="create_append")
        # Neither a person's statement nor the last frame's says what this frame has.
        cursor.execute(
            "CREATE TABLE IF NOT EXISTS t (time timestamp, id text, kw float8)"
        )
        for _ in range(2):
            with pytest.raises(link.Error, match="another type"):
                cursor.adbc_ingest("t", readings(kw=[1] * 4), mode="append")
            cursor.adbc_ingest("t", readings(), mode="create_append")

    async def by_asyncpg() -> None:
        link = await asyncpg.connect(uri(cluster, db))
        for _ in range(2):
            await link.copy_records_to_table(
                "t", records=[(early[2], "7", odd)], columns=["time", "id", "n"]
            )
        await link.close()

    asyncio.run(by_asyncpg())
    query = "SELECT kw, n, u FROM t WHERE id = '7' ORDER BY time"
    assert cluster.sql(db, query).json() == [
        {"kw": -3, "n": 4, "u": 9},
        {"kw": 5e-324, "n": odd, "u": 9},
        {"n": odd},
    ]


def test_a_copy_must_say_which_columns_it_has(cluster: Cluster, db: str) -> None:
    cluster.write(db, "t volts=230,torque=5 1")
    with (
        psycopg.connect(uri(cluster, db), autocommit=True) as link,
        pytest.raises(psycopg.Error, match="which are time, torque, volts"),
        link.cursor().copy("COPY t FROM STDIN CSV") as pipe,
    ):
        pipe.write("2025-03-01,230,5\n")


def test_a_row_whose_only_value_is_new_text_is_not_passed_over(
    cluster: Cluster, db: str
) -> None:
    events = stream(readings(2, id=None, message=["trip", "ok"], kw=[None, 1.0]))
    refused = post(cluster, db, events, accept_partial="false")
    assert (refused.status, b"taken for a tag" in refused.body) == (400, True)
    events = stream(readings(2, message=["trip", "ok"], kw=[None, 1.0]))
    saved(post(cluster, db, events, tags="id"))
    assert count(cluster, db) == 2


def test_a_failed_copy_leaves_its_connection_usable(cluster: Cluster, db: str) -> None:
    cluster.write(db, "t,id=a kw=1 1")
    good = "2025-03-01,a,2\n"
    with psycopg.connect(uri(cluster, db), autocommit=True) as link:
        for data, cause in [
            (good + "2025-03-01,b\n" + good * 200_000, "row 2 has 2 values"),
            (good + ",b,3\n", "row 2: its time is NULL"),
            (good + good, "overwrite"),
            ("2025-03-01,a,two\n", "column 'kw'"),
            ('2025-03-01,"a,2\n', "cut short"),
        ]:
            with (
                pytest.raises(psycopg.Error, match=f"{cause}.*nothing was saved"),
                link.cursor().copy("COPY t (time, id, kw) FROM STDIN CSV") as pipe,
            ):
                pipe.write(data)
        with (
            pytest.raises(ZeroDivisionError),
            link.cursor().copy("COPY t (time, id, kw) FROM STDIN CSV") as pipe,
        ):
            pipe.write(good)
            raise ZeroDivisionError
        assert link.execute("SELECT count(*) FROM t").fetchone() == (1,)


def test_psql_and_asyncpg_copy(cluster: Cluster, db: str, tmp_path: Path) -> None:
    cluster.write(db, "t,id=a kw=1 0")
    (tmp_path / "in.csv").write_text("time,kw,id\r\n2025-03-01 01:00+01,2.5,b\r\n")
    lines = [
        "-c",
        "\\copy t FROM 'in.csv' CSV HEADER",
        "-c",
        "COPY (SELECT * FROM t ORDER BY time) TO STDOUT",
    ]
    shown = subprocess.check_output(
        ["psql", "-X", uri(cluster, db), *lines], cwd=tmp_path, text=True
    )
    assert shown == "COPY 1\na\t1\t1970-01-01 00:00:00\nb\t2.5\t2025-03-01 00:00:00\n"

    async def by_asyncpg() -> Any:
        link = await asyncpg.connect(uri(cluster, db))
        done = await link.copy_records_to_table(
            "t", records=[("c", 3.5, START)], columns=["id", "kw", "time"]
        )
        await link.close()
        return done

    assert (asyncio.run(by_asyncpg()), count(cluster, db)) == ("COPY 1", 3)


def examples(kind: str) -> list[str]:
    page = Path(__file__).parents[3] / "docs/use/frames.md"
    return re.findall(rf"(?ms)^```{kind}\n(.*?)^```", page.read_text())


def writer(cluster: Cluster, db: str) -> str:
    argv = [os.environ["WINDLASS_BINARY"], "token", "create", db, "--write", db]
    argv += ["--url", cluster.url(), "--token", cluster.token]
    return subprocess.check_output(argv, text=True).strip()


def turbines(cluster: Cluster, db: str) -> int:
    return len(cluster.sql(db, "SELECT kw FROM turbine").json())


@pytest.mark.parametrize("only_writes", [False, True])
@pytest.mark.parametrize("driver", ["flight", "postgres"])
@pytest.mark.parametrize("call", range(3))
def test_the_calls_of_the_guide_work_as_printed(
    cluster: Cluster, db: str, call: int, driver: str, only_writes: bool
) -> None:
    """For a new table, one that exists, and a frame without rows. Over Flight, the database is new too."""
    [example] = examples("python")
    *start, connect = example.splitlines()[:-3]
    line = example.splitlines()[call - 3]
    token = writer(cluster, db) if only_writes else cluster.token
    if driver == "postgres":
        cluster.write(db, "other v=1 1")
        connect = "with connect(address, autocommit=True) as connection:"
    code = "\n".join([*start, connect, line]).replace('"plant"', repr(db))
    code = code.replace("127.0.0.1:8181", cluster.url().removeprefix("http://"))
    rows = readings(n=[1, 2, 3, -4])
    for table, total in [(rows[:2], 2), (rows[2:], 4), (rows[:0], 4)]:
        frame = table.to_pandas() if call == 0 else pl.DataFrame(table)
        given = {"TOKEN": token, "table": table, "frame": frame}
        given["connect"] = adbc_driver_postgresql.dbapi.connect
        exec(code, given | {"address": uri(cluster, db, token)})  # noqa: S102
        assert turbines(cluster, db) == total


def test_the_commands_of_the_guide_work_as_printed(
    cluster: Cluster, db: str, tmp_path: Path
) -> None:
    [curl], [statements] = examples("sh"), examples("text")
    cluster.write(db, "other v=1 1")
    token = writer(cluster, db)
    (tmp_path / "readings.csv").write_text("time,id,kw,starts\n2025-01-01,WT01,1,2\n")
    for line in statements.splitlines():
        sender = cluster.token if "SELECT" in line else token
        argv = ["psql", "-X", uri(cluster, db, sender), "-c", line]
        subprocess.run(argv, cwd=tmp_path, check=True)
    assert "WT01" in (tmp_path / "WT01.csv").read_text()
    (tmp_path / "readings.parquet").write_bytes(parquet(readings(site=["n"] * 4)))
    variables = {"WINDLASS_TOKEN": token, "WINDLASS_URL": cluster.url()}
    argv = ["sh", "-c", curl.replace("db=plant", f"db={db}")]
    subprocess.run(argv, cwd=tmp_path, env=os.environ | variables, check=True)
    assert turbines(cluster, db) == 5


def test_a_writer_is_shown_no_table_that_it_does_not_name(
    cluster: Cluster, db: str
) -> None:
    cluster.write(db, "secret,hidden=a v=1 1")
    token = writer(cluster, db)
    for link in [
        flight(cluster, db, token),
        adbc_driver_postgresql.dbapi.connect(uri(cluster, db, token)),
    ]:
        for pattern in [None, "%", "s%", "secre_"]:
            with contextlib.suppress(link.Error, OSError):
                shown = link.adbc_get_objects(table_name_filter=pattern).read_all()
                assert "secret" not in str(shown.to_pylist())
        with link, link.cursor() as cursor, pytest.raises(link.Error, match="not read"):
            cursor.execute("CREATE TABLE keyed (id TEXT PRIMARY KEY)")
            cursor.fetchall()


def test_a_roll_waits_for_a_load_before_it_stops_its_node(tmp_path: Path) -> None:
    whole = stream(readings(500_000), 10_000)
    roll = [os.environ["WINDLASS_BINARY"], "upgrade", "roll", "--no-judge"]
    with started(kept=str(tmp_path)) as cluster, contextlib.ExitStack() as cleanup:
        cluster.ask_only(cluster.urls[0])
        rolls = []

        def body() -> Iterator[bytes]:
            yield whole[:-100]
            argv = [*roll, "--dir", str(tmp_path)]
            process = subprocess.Popen(argv, stdout=subprocess.PIPE, text=True)
            rolls.append(cleanup.enter_context(process))
            assert any("waiting for the loads" in it for it in process.stdout or [])
            assert cluster.call("GET", "/ready").status == 200
            yield whole[-100:]

        saved(post(cluster, "db", body()))
        rolls[0].communicate()
        assert (rolls[0].returncode, count(cluster, "db")) == (0, 500_000)
