//! The faults of a cluster that is dealt to three zones.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use windlass_catalog::Change;

use crate::Sim;
use crate::workload::Workload;
use crate::world::{NodeId, Outage, Tier};

/// What happens to some nodes together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// They reach neither the others nor the store.
    Isolated,
    /// They keep the store.
    CutOff,
    /// Nothing that they send arrives, or nothing that they are sent.
    Mute,
    Deaf,
    /// This share of the packets between them and the others is lost.
    Lossy(f64),
}

impl Trouble {
    pub(crate) const ALL: [Self; 6] =
        [Self::Isolated, Self::CutOff, Self::Mute, Self::Deaf, Self::Lossy(0.03), Self::Lossy(0.1)];
}

impl Sim {
    pub fn zone(id: NodeId) -> &'static str {
        ["a", "b", "c"][id % 3]
    }

    pub fn zone_around(&self, id: NodeId) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&it| Self::zone(it) == Self::zone(id)).collect()
    }

    pub fn set_trouble(&self, victims: &[NodeId], trouble: Trouble, is_on: bool) {
        tracing::info!(target: "sim", "{victims:?} are {trouble:?}: {is_on}");
        let (world, others) = (&self.world, self.nodes().into_iter().filter(|it| !victims.contains(it)));
        let links = others.flat_map(|other| victims.iter().flat_map(move |&it| [(it, other), (other, it)]));
        let links = links.filter(|(from, _)| {
            trouble != if victims.contains(from) { Trouble::Deaf } else { Trouble::Mute }
        });
        match trouble {
            Trouble::Lossy(share) => world.wires.set_loss(links, if is_on { share } else { 0.0 }),
            _ if is_on => world.wires.cut(links),
            _ => world.wires.mend(links),
        }
        if trouble == Trouble::Isolated {
            world.store.set_outage(Tier::Main, victims.to_vec(), is_on.then_some(Outage::Silent));
        }
    }
}

pub(crate) async fn afflict(sim: &Sim, victims: &[NodeId], trouble: Trouble, lasts: Duration) {
    sim.set_trouble(victims, trouble, true);
    sleep(lasts).await;
    sim.set_trouble(victims, trouble, false);
}

/// Cordons a node or its zone for a while.
pub(crate) async fn cordon(sim: &Sim, node: NodeId, lasts: Duration) {
    let place = if sim.world.chance(0.7) { Sim::zone(node).into() } else { Sim::name(node) };
    for is_on in [true, false] {
        let _ = sim.commit(sim.world.pick(&sim.nodes()), Change::cordon(&place, is_on)).await;
        sleep(lasts).await;
    }
}

/// An order that seemed to fail may have been carried out later.
pub(crate) async fn end_cordons(sim: &Sim) {
    for place in sim.catalog().cordons() {
        let _ = sim.commit(sim.world.pick(&sim.nodes()), Change::cordon(place, false)).await;
    }
}

/// A zone fails and returns, or is cordoned and uncordoned, and the clients of the other zones must not notice.
pub(crate) async fn lose_a_zone(sim: &Sim) {
    const LASTS: Duration = Duration::from_secs(8);
    const RETURN: Duration = Duration::from_secs(12);
    let (world, before) = (&sim.world, sim.catalog());
    let (zone, end) = (sim.zone_around(sim.victim()), Instant::now() + LASTS * 2 + RETURN);
    let trouble = world.chance(0.8).then(|| world.pick(&Trouble::ALL));
    let mut clients = JoinSet::new();
    for _ in 0..3 {
        let avoid = trouble.map(|_| zone[0]);
        let workload = Workload { think: 600, drops: false, retention: false, strict: true, avoid };
        clients.spawn(workload.client(sim.clone(), move |now| now > end));
    }
    sleep(world.millis(0..=LASTS.as_millis() as u64)).await;
    match trouble {
        Some(trouble) => afflict(sim, &zone, trouble, LASTS).await,
        None => cordon(sim, zone[0], LASTS).await,
    }
    clients.join_all().await;
    let healthy = before.members().filter(|member| !zone.iter().any(|&it| Sim::name(it) == member.name));
    for member in healthy.filter(|member| sim.catalog().has_departed(member.incarnation)) {
        world.violate(format_args!("failover: {} was healthy and was evicted", member.name));
    }
    if timeout(RETURN * 5, sim.until(|| sim.catalog().sidelined().next().is_none())).await.is_err() {
        world.violate("failover: a healthy node stays sidelined");
    }
}
