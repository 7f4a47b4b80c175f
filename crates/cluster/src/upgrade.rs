//! When the feature level may rise.
//!
//! A raise ends the chance to roll back. So the soak begins anew whenever a member joins or departs: the last old
//! node may be away only for a restart, and a new one that restarts has not proved itself. One that crashed and
//! stays down stops the soak. A roll, and a node that finds fault with the release, stop the raise with a named hold.

use std::time::Duration;

use tokio::time::sleep;
use windlass_base::Level;
use windlass_catalog::{Blocker, Catalog, Change, Departure};
use windlass_log::Log;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Where an upgrade stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpgradeStatus {
    pub committed: Level,
    /// The highest level that every member supports. Finalizing commits it.
    pub supported: Level,
    /// The highest level that any member supports.
    pub newest: Level,
    pub held: bool,
    /// The members below `newest`.
    pub blockers: Vec<Blocker>,
    pub outlook: Outlook,
}

/// What will happen to the level if nobody acts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outlook {
    /// No member supports more than is committed.
    Current,
    /// Some members support no more than is committed. Any node may still go back.
    Mixed,
    /// It could rise, but it is on hold.
    Held,
    /// It could rise, but that would lock out these absent nodes, which are at least half of the fleet.
    AwaitingOperator { absent: Vec<String> },
    /// It could rise, but these nodes were evicted while they ran a newer release, and have not come back.
    Crashed { absent: Vec<String> },
    /// It rises to `supported` at this wall time, in nanoseconds since 1970, unless the members change first.
    RisesAt(i64),
}

impl UpgradeStatus {
    /// The status of `catalog`, which `log` has given.
    pub fn of(log: &Log, catalog: &Catalog, soak: Duration) -> Self {
        let committed = catalog.committed_level();
        let levels = || catalog.members().map(|member| member.level);
        let (supported, newest) = (levels().min().unwrap_or(committed), levels().max().unwrap_or(committed));
        let supported =
            catalog.standby_binaries().map(|it| it.level.max(committed)).fold(supported, Ord::min);
        let absent = catalog.roster().filter(|node| node.departure.is_some() && node.level < supported);
        let absent: Vec<_> = absent.map(|node| node.name.clone()).collect();
        let evicted = catalog.roster().filter(|node| node.departure == Some(Departure::Evicted));
        let crashed: Vec<_> =
            evicted.filter(|node| node.level >= supported).map(|node| node.name.clone()).collect();
        let outlook = if newest <= committed {
            Outlook::Current
        } else if supported <= committed {
            Outlook::Mixed
        } else if catalog.has_hold() || catalog.descent().is_some() {
            Outlook::Held
        } else if absent.len() >= catalog.members().len() {
            Outlook::AwaitingOperator { absent }
        } else if !crashed.is_empty() {
            Outlook::Crashed { absent: crashed }
        } else {
            let (_, since) = log.members_changed_at();
            Outlook::RisesAt(since.saturating_add(i64::try_from(soak.as_nanos()).unwrap_or(i64::MAX)))
        };
        Self {
            committed,
            supported,
            newest,
            held: catalog.has_hold(),
            blockers: catalog.blockers(newest),
            outlook,
        }
    }
}

/// Raises the level whenever a soak has passed. The steward times that on its own monotonic clock, from what it saw
/// itself, so no wall clock can shorten it.
pub(crate) async fn raise_after_soak(log: &Log, soak: Duration) {
    let due = |catalog: &Catalog| {
        let status = UpgradeStatus::of(log, catalog, soak);
        let soaked = log.members_changed_at().0.elapsed() >= soak;
        (soaked && matches!(status.outlook, Outlook::RisesAt(_))).then_some(status.supported)
    };
    loop {
        sleep(LOOK_EVERY).await;
        if due(&log.current()).is_some()
            && let Some(level) = log.fresh().await.ok().and_then(|catalog| due(&catalog))
        {
            match log.commit(Change::Raise { level, despite_hold: false }).await {
                Ok(_) => tracing::info!(%level, "raised the feature level after its soak"),
                Err(error) => tracing::info!(%level, %error, "could not raise the feature level"),
            }
        }
    }
}
