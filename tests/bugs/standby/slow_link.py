"""Makes one direction of the loopback device as narrow as a link between sites. Needs a network namespace of its own, `tc` and `nft`."""

import random
import socket
import subprocess


def narrow(packets: str, megabits: float) -> None:
    """`packets` is a match of `nft`, such as `tcp dport 9000`. The queue holds a tenth of a second."""
    if any(name.startswith(("eth", "en")) for _, name in socket.if_nameindex()):
        raise RuntimeError("the script needs a network namespace of its own")
    for command in (
        "ip link set lo mtu 1500 gso_max_size 3000",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:10 htb rate {megabits}mbit",
        f"tc qdisc add dev lo parent 1:10 bfifo limit {int(megabits * 12500)}",
    ):
        subprocess.run(command.split(), check=True)
    rule = f'{packets} meta priority set "1:10";'
    subprocess.run(["nft", f"add table inet slow {{ chain out {{ type filter hook output priority 0; {rule} }}; }}"], check=True)


def megabyte(number: int) -> str:
    """A thousand rows of random text, at times of their own."""
    return "\n".join(f'noise text="{random.randbytes(500).hex()}" {number * 1000 + n}' for n in range(1000))
