//! When the feature level may rise.
//!
//! A raise ends the chance to roll back. So the soak begins anew whenever a member joins or departs: the last old
//! node may be away only for a restart, and a new one that restarts has not proved itself. One that crashed and
//! stays down stops the soak. A roll, and a node that finds fault with the release, stop the raise with a named hold.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::Level;
use windlass_catalog::records::RETIRE_DELETES;
use windlass_catalog::{Blocker, Catalog, Change, Departure, Member, Refusal};
use windlass_log::Log;

use crate::Membership;
use crate::probe::Answer;

/// The oldest release that this one rolls from, and its level. Each release moves this to the last but one.
pub const OLDEST_RELEASE: (&str, Level) = ("0.3.0", RETIRE_DELETES.level());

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
        let committed = catalog.level();
        let levels = || catalog.members().map(|member| member.level);
        let (supported, newest) = (levels().min().unwrap_or(committed), levels().max().unwrap_or(committed));
        let absent = catalog.roster().filter(|node| node.departure.is_some() && node.level < supported);
        let absent: Vec<_> = absent.map(|node| node.name.clone()).collect();
        let evicted = catalog.roster().filter(|node| node.departure == Some(Departure::Evicted));
        let crashed: Vec<_> =
            evicted.filter(|node| node.level >= supported).map(|node| node.name.clone()).collect();
        let outlook = if newest <= committed {
            Outlook::Current
        } else if supported <= committed {
            Outlook::Mixed
        } else if catalog.has_hold() {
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

/// Refuses to join a running cluster from which this binary does not roll.
///
/// The committed level decides, since any binary that supports it may join later. Members that do not answer do not count: they are evicted
/// before the join, so a stopped cluster of any release opens.
pub(crate) async fn check_window(node: &Membership, log: &Log) -> Result<(), Refusal> {
    let (catalog, oldest) = (log.current(), node.config.oldest_level);
    let is_older = |member: &&Arc<Member>| catalog.level() < oldest && member.level < log.supported_level();
    let older: Vec<_> = catalog.members().filter(is_older).cloned().collect();
    let answers = node.prober.roll_call(&older, &[], node.timing.witness_patience()).await;
    match older.iter().zip(answers).find(|(_, answer)| matches!(answer, Answer::Present(_))) {
        None => Ok(()),
        Some((member, _)) => Err(Refusal::Invalid(format!(
            "the cluster is at level {} and {} runs release {}, but this release rolls only from level {oldest}. \
             Roll the cluster to release {} and run `windlass upgrade finalize` first",
            catalog.level(),
            member.name,
            member.version,
            OLDEST_RELEASE.0
        ))),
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
