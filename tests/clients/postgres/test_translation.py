"""A statement means the same whether or not it is put in the engine's words."""

import itertools
import random
from collections.abc import Iterator
from typing import Any

import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster
from real_postgres import started_postgres

PARTS = ['"', '""', "\\", '\\"', "'", "''", "`", "--", "/*", "*/", ";", "$1", "$$", " FROM x ", "q'[", "]'", "a", "É", "(", ","]  # fmt: skip
# Each is true. All but the first have the statement translated.
TRIGGERS = ["true", "'a' LIKE 'a' ESCAPE '/'", "current_user <> ''", "version() <> ''"]


@pytest.fixture
def connection(cluster: Cluster, farm: str) -> Iterator[Any]:
    with psycopg.connect(uri(cluster, farm), autocommit=True) as opened:
        yield opened


def quoted(text: str, quote: str = '"') -> str:
    return quote + text.replace(quote, 2 * quote) + quote


def test_names_and_strings_stay_what_they_are(connection: Any) -> None:
    draw = random.Random(20)
    for number in range(40):
        table, column, alias, label, text = (
            f"{kind}{number}" + "".join(draw.choices(PARTS, k=draw.randint(1, 5))) + "z"
            for kind in "tcals"
        )
        literal = quoted(text, "'")
        connection.execute(
            f"CREATE VIEW {quoted(table)} AS SELECT {number} AS {quoted(column)}"
        )
        for trigger in TRIGGERS:
            query = (
                f"SELECT {quoted(alias)}.{quoted(column)}, {literal} AS {quoted(label)}, - -1 AS one "
                f"FROM {quoted(table)} AS {quoted(alias)} WHERE {trigger}"
            )
            rows = connection.execute(query)
            assert [it.name for it in rows.description] == [column, label, "one"]
            assert rows.fetchall() == [(number, text, 1)], query
        connection.pgconn.prepare(b"", f"{query} AND {quoted(column)} = $1".encode())
        assert connection.pgconn.describe_prepared(b"").param_type(0) == 20, query


@pytest.mark.parametrize("hider", ["q'[']'", "1 AS a@$$", "1 /*! , 2 */"])
def test_no_quote_hides_depth(connection: Any, hider: str) -> None:
    with pytest.raises(psycopg.ProgrammingError, match="tokens"):
        connection.execute(f"SELECT version(), {hider}, 1{'+1' * 40_000}, {hider}")


@pytest.mark.parametrize(
    "grown",
    [
        "quote_ident(" * 12 + "'a'" + ")" * 12,
        "1" + "::regtype" * 1500,
        " + ".join(["obj_description(1)"] * 400),
    ],
    ids=["wide", "deep", "many selects"],
)
def test_what_is_written_out_is_bounded(connection: Any, grown: str) -> None:
    with pytest.raises(psycopg.errors.StatementTooComplex):
        connection.execute(f"SELECT {grown}")


def test_patterns_pick_the_rows_that_they_pick_in_postgres(connection: Any) -> None:
    draw, letters = random.Random(17), "a%_/\\"
    words = ["".join(it) for it in itertools.product(letters, repeat=2)]
    fill = "INSERT INTO word SELECT unnest(%s::text[]) AS w ON CONFLICT DO NOTHING"
    with started_postgres() as address, psycopg.connect(address) as postgres:
        for link in connection, postgres:
            link.execute("CREATE TABLE word (id text PRIMARY KEY)")
            link.execute(fill, [words])
        for escape in 12 * ["/", "\\", "%", "_", ""]:
            parts = [it for it in letters if it != escape]
            parts += [escape + it for it in letters]
            values = ["".join(draw.choices(parts, k=2)), escape]
            test = (
                f"FROM word WHERE id {draw.choice(['LIKE', 'NOT ILIKE'])} %s ESCAPE %s"
            )
            right = postgres.execute(f"SELECT id {test} ORDER BY 1", values).fetchall()
            for cursor in connection.cursor(), psycopg.ClientCursor(connection):
                cursor.execute(f"SELECT id {test} ORDER BY 1", values)
                assert cursor.fetchall() == right, values
                assert cursor.execute(f"DELETE {test}", values).rowcount == len(right)
                connection.execute(fill, [words])


@pytest.mark.parametrize(
    "comment", ["-- it's\r", "--\r\n", "/*! OR true */", "/*! ' */"]
)
def test_a_comment_hides_itself_and_no_more(
    cluster: Cluster, farm: str, connection: Any, comment: str
) -> None:
    query = f"{comment}SELECT count(*) AS n FROM turbine WHERE true {comment} AND id = 'WT1'"
    assert connection.execute(query).fetchall() == [(4,)]
    assert cluster.sql(farm, query).json() == [{"n": 4}]
    connection.execute(f"{comment}CREATE VIEW v AS {query}")
    assert connection.execute("SELECT * FROM v").fetchall() == [(4,)]
