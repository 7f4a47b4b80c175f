"""One node, and statements that must succeed."""

from __future__ import annotations

import json
from typing import Any

from cluster import PORT, Cluster, http, up

SECOND = 10**9
HOUR = 3600 * SECOND
# 2025-03-01, in UTC.
START = 1_740_787_200 * SECOND


def one_node():
    return up("--nodes", "1", "--store-nodes", "1", "--", "--memory", "1GiB")


def send(cluster: Cluster, sql: str) -> tuple[int, bytes]:
    body = json.dumps({"db": "plant", "q": sql}).encode()
    return http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, body, 120)


def rows(cluster: Cluster, sql: str) -> list[dict[str, Any]]:
    status, body = send(cluster, sql)
    assert status == 200, (sql, status, body)
    return json.loads(body)


def postgres_url(cluster: Cluster) -> str:
    return f"postgresql://user:{cluster.token}@127.0.0.1:{PORT + 905}/plant"
