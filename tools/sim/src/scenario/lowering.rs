//! The scenarios in which the level falls again.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_catalog::DescentStep;

use super::{Shape, reshape, roll, storm, strict_clients};
use crate::faults::Fault;
use crate::{NEW_LEVEL, OLD_LEVEL, Sim};

/// How long a healed cluster may take to lower the level.
const LOWERS_WITHIN: Duration = Duration::from_secs(240);

/// Raises the level, cuts databases by tags, lowers it, and rolls back and forward again. No request may fail.
pub(super) async fn there_and_back(sim: &Sim, shape: Shape) {
    let world = &sim.world;
    shape.start(sim, world.range(2..=5), OLD_LEVEL).await;
    let (done, clients) = strict_clients(sim);
    for _ in 0..world.range(1..=2) {
        reshape(sim, Fault::Split).await;
        roll(sim, NEW_LEVEL, 1.0).await;
        Fault::Raise.decide(sim, 0).await;
        reshape(sim, Fault::Repartition).await;
        if world.chance(0.3) {
            begin(sim).await;
            sleep(world.any_scale(3_000)).await;
            abandon(sim).await;
        }
        reshape(sim, world.pick(&[Fault::Repartition, Fault::Split, Fault::Move])).await;
        tokio::join!(lower(sim), reshape(sim, world.pick(&[Fault::Move, Fault::Split, Fault::Reshard])));
        roll(sim, OLD_LEVEL, 1.0).await;
    }
    done.store(true, Relaxed);
    clients.join_all().await;
}

/// A storm in which the level is lowered again and again. Its own faults raise it, and start nodes of the older release.
pub(super) async fn amid_a_storm(sim: &Sim, shape: Shape) {
    let orders = async {
        sim.until(|| !sim.ready_nodes().is_empty()).await;
        loop {
            sleep(sim.world.millis(0..=6_000)).await;
            if sim.world.chance(0.15) { abandon(sim).await } else { begin(sim).await }
        }
    };
    tokio::select! { biased; () = storm(sim, shape, true) => {}, () = orders => {} }
    super::recover(sim).await;
    lower(sim).await;
    sim.start_cluster(sim.nodes().len(), OLD_LEVEL).await;
}

async fn begin(sim: &Sim) {
    let _ = sim.commit(sim.world.pick(&sim.nodes()), DescentStep::Begin { to: OLD_LEVEL }).await;
}

async fn abandon(sim: &Sim) {
    if let Some(descent) = sim.catalog().descent() {
        let _ = sim.commit(sim.world.pick(&sim.nodes()), DescentStep::Abandon { since: descent.since }).await;
    }
}

async fn lower(sim: &Sim) {
    if timeout(LOWERS_WITHIN, sim.lower(0)).await.is_err() {
        sim.world.violate(format_args!("the level is never lowered: {:?}", sim.catalog().left_to_undo()));
    }
}

impl Sim {
    /// Does what `windlass upgrade lower` does, through this node.
    pub async fn lower(&self, node: crate::world::NodeId) {
        loop {
            if self.catalog().level() > OLD_LEVEL {
                let _ = self.commit(node, DescentStep::Begin { to: OLD_LEVEL }).await;
            } else if self.catalog().committed_level() == OLD_LEVEL
                && self.on(node, async |session| session.log.has_base().await).await == Some(Ok(true))
            {
                return;
            }
            tracing::debug!(target: "sim", "the lowering waits for {:?}", self.catalog().left_to_undo());
            sleep(Duration::from_millis(100)).await;
        }
    }
}
