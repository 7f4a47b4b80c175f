//! Named holds on the level, the state of a roll, and the figures by which a node judges a release.
//!
//! All are notes, because they are written while releases are mixed. Releases before 0.5.0 pass over them, and can
//! raise the level no higher than their own, so every raise that locks such a release out honours them.

use bytes::Bytes;

use crate::records::{BASELINE, HOLD, ROLL};
use crate::wire::{Reader, Wire};
use crate::{Catalog, Change, Record, RecordId, Scope, wire_struct};

/// How many named holds an operator may make.
pub const MAX_HOLDS: usize = 32;

/// One reason why the level must not rise. It rises only when no hold is left.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    pub name: String,
    /// Who asked for it, or empty if a node did.
    pub owner: String,
    pub reason: String,
    /// In seconds since 1970.
    pub since: i64,
}

wire_struct!(Hold { name, owner, reason, since });

impl Hold {
    /// Lasts from the start of a roll until one passes.
    pub const ROLL: &str = "roll";
    /// A node has seen errors, latency or CPU speak against the release. It ends after a soak without them.
    pub const FIGURES: &str = "figures";
    /// A node has seen the release give another answer than the earlier one.
    pub const ANSWERS: &str = "answers";
    /// Stands for an unnamed hold that was asked for while a roll had that one, and like it yields to an order.
    pub const UNNAMED: &str = "unnamed";

    pub fn new(name: &str, owner: &str, reason: &str, since: i64) -> Self {
        Self { name: name.into(), owner: owner.into(), reason: reason.into(), since }
    }

    pub fn put(&self) -> Change {
        note(HOLD, &self.name, Some(self.encode()))
    }

    pub fn end(name: &str) -> Change {
        note(HOLD, name, None)
    }

    /// A later release may add fields at the end. One that cannot be read at all still holds.
    pub fn read(record: &Record) -> Self {
        let name = String::from_utf8_lossy(&record.key).into_owned();
        let hold = Self::take(&mut Reader::new(&record.body)).unwrap_or_else(|_| Self::new("", "", "", 0));
        Self { name, ..hold }
    }
}

fn note(id: RecordId, key: &str, body: Option<Vec<u8>>) -> Change {
    let (key, tombstone, body) =
        (Bytes::copy_from_slice(key.as_bytes()), body.is_none(), body.unwrap_or_default().into());
    Change::Attach(Record { id, skip_safe: true, tombstone, scope: Scope::Cluster, key, body })
}

impl Change {
    /// Saves the state of a roll, or with `None` forgets it.
    pub fn set_roll(json: Option<Vec<u8>>) -> Self {
        note(ROLL, "", json)
    }

    /// Saves what was measured of the earlier release.
    pub fn set_baseline(json: Vec<u8>) -> Self {
        note(BASELINE, "", Some(json))
    }
}

impl Catalog {
    /// The named holds, by name.
    pub fn holds(&self) -> impl Iterator<Item = Hold> {
        self.attachments.of_type(HOLD).map(Hold::read)
    }

    pub fn hold_named(&self, name: &str) -> Option<Hold> {
        self.holds().find(|hold| hold.name == name)
    }

    /// The holds that refuse even an operator's order to raise the level.
    pub fn firm_holds(&self) -> impl Iterator<Item = Hold> {
        self.holds().filter(|hold| hold.name != Hold::UNNAMED)
    }

    /// Whether any hold, with a name or without, keeps the level from rising by itself.
    pub fn has_hold(&self) -> bool {
        self.held || self.holds().next().is_some()
    }

    /// The latest roll, as the JSON that `windlass-roll` defines.
    pub fn roll(&self) -> Option<&Bytes> {
        self.attachments.get(ROLL, Scope::Cluster, &[])
    }

    /// What was last measured of an earlier release, as the JSON that `windlass-roll` defines.
    pub fn baseline(&self) -> Option<&Bytes> {
        self.attachments.get(BASELINE, Scope::Cluster, &[])
    }
}
