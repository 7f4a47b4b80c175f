//! When the feature level may rise.

use std::time::Duration;

use windlass_base::Level;
use windlass_catalog::{Blocker, Catalog};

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
    /// It could rise, but an operator holds it.
    Held,
    /// It could rise, but that would lock out these absent nodes, which are at least half of the fleet.
    AwaitingOperator { absent: Vec<String> },
    /// It rises to `supported` at this wall time, in nanoseconds since 1970.
    RisesAt(i64),
}

impl UpgradeStatus {
    pub fn of(catalog: &Catalog, soak: Duration) -> Self {
        let committed = catalog.level();
        let levels = || catalog.members().map(|member| member.level);
        let (supported, newest) = (levels().min().unwrap_or(committed), levels().max().unwrap_or(committed));
        let absent = catalog.roster().filter(|node| node.departure.is_some() && node.level < supported);
        let absent: Vec<_> = absent.map(|node| node.name.clone()).collect();
        let outlook = if newest <= committed {
            Outlook::Current
        } else if supported <= committed {
            Outlook::Mixed
        } else if catalog.held() {
            Outlook::Held
        } else if absent.len() >= catalog.members().len() {
            Outlook::AwaitingOperator { absent }
        } else {
            let present = catalog.roster().filter(|node| node.departure.is_none());
            let since = present.map(|node| node.level_since).max().unwrap_or_default();
            Outlook::RisesAt(since.saturating_add(i64::try_from(soak.as_nanos()).unwrap_or(i64::MAX)))
        };
        Self {
            committed,
            supported,
            newest,
            held: catalog.held(),
            blockers: catalog.blockers(newest),
            outlook,
        }
    }
}
