"""The ways in. Each sends one Arrow table, whose columns `site` and `id` are tags."""

from __future__ import annotations

import gzip
import io
from collections.abc import Callable
from typing import Any

import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
from adbc_driver_flightsql import dbapi

from client import HTTP_PORT, PATIENCE, PG_PORT, TOKEN, Reply, call

TAGS = ("site", "id")


def lines(table: str, rows: Any, tags: tuple[str, ...] = TAGS) -> bytes:
    def join(*parts: Any) -> Any:
        return pc.binary_join_element_wise(*parts, "")

    def pair(name: str) -> Any:
        text, kind = pc.cast(rows[name], pa.string()), rows[name].type
        if name in tags:
            text = pc.replace_substring_regex(text, "([ ,=])", r"\\\1")
        elif kind == pa.string():
            text = join('"', text, '"')
        elif kind == pa.int64():
            text = join(text, "i")
        return pc.fill_null(join(f",{name}=", text), "")

    names = [name for name in rows.column_names if name not in (*tags, "time")]
    fields = pc.utf8_slice_codeunits(join(*map(pair, names)), 1)
    times = pc.cast(pc.cast(rows["time"], pa.int64()), pa.string())
    whole = join(table, *map(pair, tags), " ", fields, " ", times)
    return "\n".join(whole.to_pylist()).encode()


def by_lines(port: int, db: str, table: str, rows: Any) -> Reply:
    path = f"/api/v3/write_lp?db={db}&precision=ns"
    return call(port, "POST", path, lines(table, rows))


def by_gzip(port: int, db: str, table: str, rows: Any) -> Reply:
    body = gzip.compress(lines(table, rows, TAGS[::-1]), 1)
    headers = {"Content-Encoding": "gzip"}
    return call(port, "POST", f"/api/v2/write?bucket={db}", body, headers=headers)


def write_table(port: int, db: str, table: str, body: io.BytesIO) -> Reply:
    path = f"/api/v3/write_table?db={db}&table={table}&tags=site,id"
    return call(port, "POST", path, body.getvalue())


def by_arrow(port: int, db: str, table: str, rows: Any) -> Reply:
    body = io.BytesIO()
    with pa.ipc.new_stream(body, rows.schema) as stream:
        stream.write_table(rows, max_chunksize=1 + len(rows) // 3)
    return write_table(port, db, table, body)


def by_parquet(port: int, db: str, table: str, rows: Any) -> Reply:
    body = io.BytesIO()
    pyarrow.parquet.write_table(rows, body, row_group_size=1 + len(rows) // 2)
    return write_table(port, db, table, body)


def by_flight(port: int, db: str, table: str, rows: Any) -> Reply:
    options = {
        "adbc.flight.sql.authorization_header": f"Bearer {TOKEN}",
        "adbc.flight.sql.rpc.call_header.database": db,
        "adbc.flight.sql.rpc.timeout_seconds.update": str(PATIENCE),
    }
    try:
        url = f"grpc://127.0.0.1:{port}"
        connection = dbapi.connect(url, db_kwargs=options, autocommit=True)
        with connection, connection.cursor() as cursor:
            cursor.adbc_ingest(table, rows, mode="append")
        return Reply(204, "", port)
    except dbapi.Error as error:
        return Reply(0, repr(error), port)


def by_copy(port: int, db: str, table: str, rows: Any) -> Reply:
    body = io.BytesIO()
    pyarrow.csv.write_csv(rows, body)
    address = f"host=127.0.0.1 port={port - HTTP_PORT + PG_PORT} dbname={db}"
    try:
        pg = psycopg.connect(address, user="u", password=TOKEN, autocommit=True)
        with pg, pg.cursor().copy(f"COPY {table} FROM STDIN CSV HEADER") as copy:
            copy.write(body.getvalue())
        return Reply(204, "", port)
    except psycopg.Error as error:
        return Reply(0, repr(error), port)


OLD: dict[str, Callable[[int, str, str, Any], Reply]] = {
    "lines": by_lines,
    "gzip": by_gzip,
}
ALL = OLD | {
    "arrow": by_arrow,
    "parquet": by_parquet,
    "flight": by_flight,
    "copy": by_copy,
}
