//! Where the checker's lines go. A line's table, series and time all follow from one number, its slot.
//!
//! Each database's slots are used in order. A new slot is a new point; a slot used again is an overwrite. Every
//! few thousand slots the database moves on to new tables, so tables are created throughout a run.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use windlass_load::data::hash;

/// The slots below this are overwritten all the time, by clients that race.
pub const HOT_SLOTS: u32 = 16;
const TABLES_AT_ONCE: u32 = 4;
const SLOTS_PER_GENERATION: u32 = 8192;
pub const SERIES: u64 = 32;
const ORIGIN_NANOS: i64 = 1_750_000_000_000_000_000;
/// A second a slot lets a long run span days, and so many of compaction's time windows.
const SLOT_NANOS: i64 = 1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Table {
    pub database: u8,
    pub number: u32,
}

impl Table {
    pub fn of(database: u8, slot: u32) -> Self {
        let within = hash(1, slot.into()) as u32 % TABLES_AT_ONCE;
        Self { database, number: slot / SLOTS_PER_GENERATION * TABLES_AT_ONCE + within }
    }

    /// The tables that hold `slot` and its neighbours.
    pub fn around(database: u8, slot: u32) -> impl Iterator<Item = Self> {
        let first = slot / SLOTS_PER_GENERATION * TABLES_AT_ONCE;
        (first..first + TABLES_AT_ONCE).map(move |number| Self { database, number })
    }

    /// All tables that hold a slot below `end`.
    pub fn below(database: u8, end: u32) -> impl Iterator<Item = Self> {
        (0..end.div_ceil(SLOTS_PER_GENERATION) * TABLES_AT_ONCE).map(move |number| Self { database, number })
    }

    /// A range that covers every slot of this table.
    pub fn slots(self) -> Range<u32> {
        let first = self.number / TABLES_AT_ONCE * SLOTS_PER_GENERATION;
        first..first + SLOTS_PER_GENERATION
    }

    pub fn name(self) -> String {
        format!("ledger_{}", self.number)
    }
}

pub fn database_name(database: u8) -> String {
    format!("check_{database}")
}

pub fn series_of(slot: u32) -> String {
    format!("s{}", hash(2, slot.into()) % SERIES)
}

/// A time before every slot, which no query of the checker covers.
pub fn time_before_slots(seconds: u32) -> i64 {
    ORIGIN_NANOS - i64::from(seconds + 1) * SLOT_NANOS
}

pub fn time_of(slot: u32) -> i64 {
    ORIGIN_NANOS + i64::from(slot) * SLOT_NANOS
}

pub fn slot_at(time: i64) -> Option<u32> {
    u32::try_from(time.checked_sub(ORIGIN_NANOS)? / SLOT_NANOS).ok().filter(|&slot| time_of(slot) == time)
}
