"""With `--topic` filters that overlap, the messages that a restarted mosquitto has kept for the subscriber are acknowledged and thrown away.

Kind: loss
Promise: MQ1, MQ2 ("it loses no message of QoS 1 that the broker has kept"), and docs/use/mqtt.md: "Filters may overlap"
Takes: plain use
Shows: always, with mosquitto 2.0.11. 0.9.0 saves them.
Trigger: `--topic 'plant/#' --topic 'plant/north/+'`. The subscriber is stopped and the broker restarted cleanly, as at a reboot of their machine.
    Ten messages arrive before the subscriber is back. In the control the broker is not restarted.
Expected: ten rows. There are none, nothing is set aside, and nothing is printed. A subscriber that keeps running loses those that arrive
    before it has connected again.
Cause: src/client/subscribe/filters.rs, `Filters::judge`, passes over every copy that does not name the first filter that matches, and trusts
    that another will come. Mosquitto does not store a session's version of MQTT. So until the client is back it queues one copy, as for
    3.1.1, with the identifier of whichever subscription it meets first.
Fix: pass over a copy only if its twin has been seen. Or never have subscriptions that overlap: leave out a filter that another covers, and
    refuse the rest.
Siblings: any broker that sends one copy with one identifier. A full queue that drops the copy that counts and keeps the other.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from inlets_rig import Broker, count, one_node, publish

FLAGS, START = ("--topic", "plant/#", "--topic", "plant/north/+"), 1_740_787_200

with one_node() as cluster:
    broker = Broker(cluster)
    broker.subscriber("plant", *FLAGS).stop()
    if not CONTROL:
        broker.process.terminate()
        broker.process.wait()
        broker.start()
    device = broker.device()
    publish(device, "plant/north/WT01", (f"t v={number} {START + number}" for number in range(10)))
    broker.subscriber("plant", *FLAGS)
    publish(device, "plant/north/WT01", [f"t v=-1 {START + 10}"])
    wait_for("a later message", lambda: count(cluster, "plant", "t WHERE v < 0"))
    saved, set_aside = count(cluster, "plant", "t WHERE v >= 0"), count(cluster, "plant", "mqtt_rejected")
conclude(saved != 10, f"of 10 messages that the broker kept, {saved} are saved and {set_aside} set aside")
