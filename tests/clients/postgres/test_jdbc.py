"""PostgreSQL's JDBC driver, on a machine whose zone is not UTC."""

import os
import subprocess
from pathlib import Path

from local_cluster import Cluster


def test_metadata_and_prepared_statements(cluster: Cluster, farm: str) -> None:
    url = f"jdbc:postgresql://{cluster.nodes[0]['pg_address']}/{farm}"
    program = str(Path(__file__).with_name("Jdbc.java"))
    argv = [
        "java",
        "-Duser.timezone=Europe/Oslo",
        "-cp",
        os.environ["POSTGRES_JDBC"],
        program,
        url,
    ]
    env = {**os.environ, "PGPASSWORD": cluster.token}
    assert subprocess.check_output(
        argv, env=env, text=True, timeout=120
    ).splitlines() == [
        "information_schema|pg_catalog|public",
        "turbine|TABLE",
        "Starts|int8|brake|bool|id|text|kw|float8|state|text|time|timestamp",
        *[""] * 3,
        *["201.0|2025-03-01 00:00:30.0|false|202.0|2025-03-01 00:01:00.0|false"] * 7,
        *["8"] * 7,
        "true",
    ]
