//! Keeps a roll's state in the catalog, and with it the hold `roll`.
//!
//! The unnamed hold is one bit, and setting it twice leaves no trace. So it is the operator's, and a roll never ends it.
//! The named hold can wait for the canary: the level cannot pass a release until its last node has gone.

use anyhow::Result;
use windlass_catalog::Hold;
use windlass_roll::{Phase, Roll, knows_rolls};

use super::fleet::Fleet;

pub struct Ledger {
    /// The driver of the roll in the catalog, once that has been read. Only a node of 0.5.0 or later can read it.
    follows: Option<String>,
    /// What was last saved, as JSON, and whether that holds the level.
    saved: Option<(String, bool)>,
    /// The lowest level of any member when this command began.
    floor: u16,
}

impl Ledger {
    /// Also returns the stored roll.
    pub async fn open(fleet: &Fleet) -> (Self, Option<Roll>) {
        let stored = fleet.read_roll().await;
        let follows = stored.as_ref().map(driver_of);
        let floor = fleet.view.nodes.iter().map(|node| node.level).min().unwrap_or_default();
        (Self { follows, saved: None, floor }, stored.flatten())
    }

    /// Whether the last save that worked has left the hold `roll`.
    pub fn holds_level(&self) -> bool {
        self.saved.as_ref().is_some_and(|(_, holds)| *holds)
    }

    /// Brings the catalog up to date. Returns false if some member should be able to, and none was.
    pub async fn save(&mut self, fleet: &mut Fleet, roll: &Roll) -> Result<bool> {
        self.hold_for_older_releases(fleet, roll).await?;
        let view = &fleet.view;
        let is_going_back = roll.phase == Phase::RollingBack;
        // Nobody will be left to store the end of such a roll, and what stays behind would be believed later.
        let is_last_word = is_going_back
            && !knows_rolls(&roll.to)
            && fleet.keepers().all(|node| roll.restarting.contains(&node.name));
        // A lone node would be free to raise the level in the moment between the end of a hold and its own.
        if fleet.keepers().next().is_none() || (is_last_word && view.nodes.len() == 1) {
            return Ok(true);
        }
        let is_doubted =
            view.upgrade.holds.iter().any(|it| [Hold::FIGURES, Hold::ANSWERS].contains(&&*it.name));
        let is_pinned = view.nodes.iter().any(|node| node.level <= view.committed_level);
        let is_vacuous = roll.phase == Phase::Passed && !roll.was_compared && is_doubted;
        let mut stored = roll.clone();
        // A roll back needs the hold to its end, since the old nodes that keep the level down may go down themselves.
        // And a node of 0.5.0 would take any pass for an acquittal.
        let could_rise = view.upgrade.newest_level > view.committed_level;
        if could_rise && (is_vacuous || (is_going_back && !(is_last_word && is_pinned))) {
            stored.phase = Phase::Rolling;
        }
        let is_forgotten = is_last_word || (is_vacuous && stored.phase == Phase::Rolling);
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

    /// Release 0.4.0 knows no named hold, and would lock out a 0.3.0 that the roll may have to turn back to. And
    /// a lone old node leaves nobody to keep the level down once it has restarted.
    async fn hold_for_older_releases(&self, fleet: &mut Fleet, roll: &Roll) -> Result<()> {
        let mut heedless = fleet.view.nodes.iter().filter(|node| !knows_rolls(&node.version));
        let is_alone = fleet.view.nodes.len() == 1 && roll.phase == Phase::Rolling;
        if roll.holds_level() && !fleet.view.held && heedless.any(|node| is_alone || node.level > self.floor)
        {
            fleet.hold().await?;
            println!(
                "releases before 0.5.0 know no hold but yours, so the level is held until `windlass upgrade resume`"
            );
        }
        Ok(())
    }
}

fn driver_of(roll: &Option<Roll>) -> String {
    roll.as_ref().map(|it| it.driver.clone()).unwrap_or_default()
}
