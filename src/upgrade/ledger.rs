//! Keeps a roll's state in the catalog, and with it the hold `roll`.
//!
//! The unnamed hold is one bit, and setting it twice leaves no trace. So it is the operator's, and a roll never ends it.
//!
//! A standby's catalog is its primary's, so a roll there is not kept.

use anyhow::Result;
use windlass_catalog::Hold;
use windlass_roll::{Phase, Roll};

use super::fleet::Fleet;

pub struct Ledger {
    /// The driver of the roll in the catalog, once that has been read.
    follows: Option<String>,
    /// What was last saved, as JSON, and whether that holds the level.
    saved: Option<(String, bool)>,
}

impl Ledger {
    /// Also returns the stored roll.
    pub async fn open(fleet: &Fleet) -> (Self, Option<Roll>) {
        let stored = fleet.read_roll().await.filter(|_| !fleet.view.standby);
        let follows = stored.as_ref().map(driver_of);
        (Self { follows, saved: None }, stored.flatten())
    }

    /// Whether the last save that worked has left the hold `roll`.
    pub fn holds_level(&self) -> bool {
        self.saved.as_ref().is_some_and(|(_, holds)| *holds)
    }

    /// Brings the catalog up to date. Returns false if some member should be able to, and none was.
    pub async fn save(&mut self, fleet: &Fleet, roll: &Roll) -> Result<bool> {
        let view = &fleet.view;
        let is_going_back = roll.phase == Phase::RollingBack;
        if view.nodes.is_empty() || view.standby {
            return Ok(true);
        }
        let is_doubted =
            view.upgrade.holds.iter().any(|it| [Hold::FIGURES, Hold::ANSWERS].contains(&&*it.name));
        let is_vacuous = roll.phase == Phase::Passed && !roll.was_compared && is_doubted;
        let mut stored = roll.clone();
        // A roll back needs the hold to its end, since the old nodes that keep the level down may go down themselves.
        // And a node of 0.5.0 would take any pass for an acquittal.
        let could_rise = view.upgrade.newest_level > view.committed_level;
        if could_rise && (is_vacuous || is_going_back) {
            stored.phase = Phase::Rolling;
        }
        let is_forgotten = is_vacuous && stored.phase == Phase::Rolling;
        if !self.put(fleet, stored).await? {
            return Ok(false);
        }
        if is_forgotten {
            if !fleet.forget_roll().await {
                return Ok(false);
            }
            (self.follows, self.saved) = (None, None);
        }
        Ok(true)
    }

    async fn put(&mut self, fleet: &Fleet, roll: Roll) -> Result<bool> {
        if self.follows.is_none() {
            self.follows = fleet.read_roll().await.as_ref().map(driver_of);
        }
        let Some(follows) = &self.follows else { return Ok(false) };
        let saved = Some((serde_json::to_string(&roll)?, roll.holds_level()));
        let is_saved = self.saved == saved || fleet.save_roll(&roll, follows).await?;
        if is_saved {
            (self.follows, self.saved) = (Some(roll.driver), saved);
        }
        Ok(is_saved)
    }
}

fn driver_of(roll: &Option<Roll>) -> String {
    roll.as_ref().map(|it| it.driver.clone()).unwrap_or_default()
}
