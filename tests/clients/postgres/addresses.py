"""How PostgreSQL's clients reach a cluster of the tests."""

from local_cluster import Cluster


def uri(cluster: Cluster, db: str, token: str | None = None, node: int = -1) -> str:
    address = cluster.nodes[node]["pg_address"]
    return f"postgresql://anyone:{token or cluster.token}@{address}/{db}"
