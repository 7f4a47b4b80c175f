"""A statement means the same whether or not it is put in the engine's words."""

import random
from collections.abc import Iterator
from typing import Any

import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster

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
