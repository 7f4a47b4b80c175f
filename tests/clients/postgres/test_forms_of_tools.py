"""The forms of query that Grafana and Npgsql depend on, in our own words. Neither program runs here."""

from typing import Any

import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster

PATH = "string_to_array(current_setting('search_path'), ',')"
IS_IN_PATH = f"""quote_ident(table_schema) IN (
    SELECT CASE trim(path[n]) WHEN '"$user"' THEN user ELSE trim(path[n]) END
    FROM generate_series(array_lower({PATH}, 1), array_upper({PATH}, 1)) n, {PATH} path)"""

FORMS = {
    "grafana: version": (
        "SELECT current_setting('server_version_num')::int / 100",
        [(1500,)],
    ),
    "grafana: extensions": (
        "SELECT extversion FROM pg_extension WHERE extname = 'any'",
        [],
    ),
    "grafana: tables": (
        f"""SELECT CASE WHEN {IS_IN_PATH} THEN quote_ident(table_name) END AS "table"
        FROM information_schema.tables ORDER BY CASE WHEN {IS_IN_PATH} THEN 0 END, 1""",
        [("turbine",)],
    ),
    "grafana: columns": (
        f"""SELECT quote_ident(column_name), data_type FROM information_schema.columns
        WHERE CASE WHEN array_length(parse_ident('public.turbine'), 1) = 2
        THEN table_name = (parse_ident('public.turbine'))[2] ELSE {IS_IN_PATH} END
        ORDER BY ordinal_position LIMIT 2""",
        [('"Starts"', "bigint"), ("brake", "boolean")],
    ),
    "grafana: macros": (
        """SELECT floor(extract(epoch from "time") / 60) * 60 AS "time", avg(kw) FROM turbine
        WHERE "time" BETWEEN '2025-03-01T00:00:00Z' AND '2025-03-01T00:05:00.5Z' GROUP BY 1 ORDER BY 1""",
        [(1740787200, 150.5), (1740787260, 152.5)],
    ),
    "npgsql: types": (
        """SELECT n.nspname, t.oid, t.typname, CASE WHEN p.proname = 'array_recv' THEN t.typelem
            WHEN t.typtype = 'r' THEN rngsubtype
            WHEN t.typtype = 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) END
        FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace JOIN pg_proc p ON p.oid = t.typreceive
        LEFT JOIN pg_class c ON c.oid = t.typrelid LEFT JOIN pg_range ON rngtypid = t.oid
        WHERE t.typname LIKE '%float8' OR c.relkind = 'c' ORDER BY t.oid""",
        [("pg_catalog", 701, "float8", None), ("pg_catalog", 1022, "_float8", 701)],
    ),
    "npgsql: composites": (
        """SELECT t.oid, a.attname FROM pg_type t JOIN pg_attribute a ON a.attrelid = t.typrelid
        WHERE t.typtype = 'c' AND NOT attisdropped""",
        [],
    ),
    "npgsql: enums": (
        "SELECT pg_type.oid, enumlabel FROM pg_type JOIN pg_enum ON enumtypid = pg_type.oid ORDER BY oid",
        [],
    ),
}


@pytest.mark.parametrize(("query", "rows"), FORMS.values(), ids=FORMS)
def test_form(cluster: Cluster, farm: str, query: str, rows: list[Any]) -> None:
    with psycopg.connect(uri(cluster, farm), autocommit=True) as connection:
        connection.execute("-- ping")
        assert connection.execute(query).fetchall() == rows
        connection.execute(
            "SET SESSION AUTHORIZATION DEFAULT; DISCARD TEMP; DISCARD ALL"
        )
