"""Three exchanges that are right today. Each attempt of `attempts.patch` breaks one at least."""

from cluster import previous, product, up, wait_for
from messages import DB, NUMERIC, RUN, bound, exchange, message, prepared

PORTAL = message(b"D", b"P\0")


def shown(answer: dict[bytes, bytes]) -> str:
    return answer[b"D"][6:].hex() if b"D" in answer else "refused"


with up("--nodes", "1", "--store-nodes", "1", binary=previous()) as cluster:
    assert cluster.write(DB, "meter n=7i 1") == 204
    pooled = "SELECT n * $1 AS pooled FROM meter"
    told = exchange(prepared(cluster, pooled, NUMERIC), bound("1.25") + PORTAL + RUN)
    cluster.nodes[0].restart(product())
    wait_for(
        "the raise", lambda: cluster.command("upgrade", "finalize").returncode == 0
    )
    others = prepared(cluster, pooled, NUMERIC)
    exchange(others, bound("1.25") + PORTAL + RUN)
    again = exchange(
        prepared(cluster, pooled, NUMERIC), bound("1.25") + RUN, may_fail=True
    )
    print("a pooled client, before and after the upgrade:", shown(told), shown(again))
    again = exchange(others, bound("1.25") + RUN, may_fail=True)
    print("the same, on the connection of a newer client:", shown(told), shown(again))

    direct = "SELECT n * $1 AS direct FROM meter"
    for value in ["2", "1.25"] * 2:
        link = prepared(cluster, direct, NUMERIC)
        told = exchange(link, bound(value) + PORTAL + RUN)
        again = exchange(link, bound(value) + RUN, may_fail=True)
        print(
            f"a new direct connection with {value}, twice:", shown(told), shown(again)
        )
