//! Who made each administrative change.
//!
//! A deed is committed in one intent with its change, so neither is ever there without the other. The log keeps
//! all of them for good, and every node holds the latest. It holds as many older ones besides, shared out by token, so that no
//! token can push the others' out of sight.
//!
//! That also makes a change take effect once. An intent whose deed is held has been granted, whatever has become of its
//! effect since. A copy is never judged so late that its deed could have been forgotten: its sender gives up in time
//! by its own catalog, and the coordinator sends it back if that catalog is more than a turn behind.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::records::DEED;
use crate::wire::Wire;
use crate::{Catalog, Change, Intent, RawRecord, Record, Scope, wire_struct};

/// How many of the latest deeds every node holds, and every checkpoint's root.
pub const MAX_DEEDS: usize = 1000;
/// How many more deeds than its sender the coordinator may have when it judges a signed intent.
pub(crate) const DEEDS_PER_TURN: u64 = 250;

/// One administrative change. Texts that do not apply are empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deed {
    /// Random for each request, so that one which is sent twice takes effect once.
    pub nonce: u64,
    /// The requester's wall clock, in nanoseconds since 1970.
    pub time: i64,
    /// The name of the token. It is empty for the operator's own.
    pub token: String,
    pub address: String,
    pub action: String,
    pub database: String,
    pub table: String,
    pub detail: String,
}

wire_struct!(Deed { nonce, time, token, address, action, database, table, detail });

/// What the sender of a signed intent keeps, in order to tell whether it may send it again.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    nonce: u64,
    /// How many deeds there had been before it was first sent.
    after: u64,
}

/// What a catalog says of a signed intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Granted,
    /// It has not been granted, and may be sent.
    Open,
    /// So many deeds have followed that its own might be forgotten before another copy is judged.
    Unknown,
}

impl Intent {
    pub(crate) fn deed(&self) -> Option<&Deed> {
        self.changes
            .iter()
            .find_map(|change| if let Change::Record(deed) = change { Some(deed) } else { None })
    }
}

impl Receipt {
    /// For an intent that has not been sent yet, if it is signed.
    pub fn of(intent: &Intent, catalog: &Catalog) -> Option<Self> {
        intent.deed().map(|deed| Self { nonce: deed.nonce, after: catalog.deed_count() })
    }

    pub fn fate(self, catalog: &Catalog) -> Fate {
        if catalog.holds_deed(self.nonce) {
            Fate::Granted
        } else if catalog.deed_count() + DEEDS_PER_TURN <= self.after + MAX_DEEDS as u64 {
            Fate::Open
        } else {
            Fate::Unknown
        }
    }
}

/// A deed's key is its number and then its nonce.
fn number(key: &[u8]) -> u64 {
    key.first_chunk().map_or(0, |&it| u64::from_be_bytes(it))
}

pub(crate) fn ends_turn(deed: &RawRecord<'_>) -> bool {
    !deed.tombstone && number(deed.key).is_multiple_of(DEEDS_PER_TURN)
}

impl Catalog {
    /// The latest deeds, oldest first.
    pub fn deeds(&self) -> impl Iterator<Item = Deed> {
        // A later release may add fields at the end.
        let read = |record: &Record| Deed::take(&mut windlass_base::Reader::new(&record.body)).ok();
        self.attachments.of_type(DEED).filter_map(read)
    }

    pub(crate) fn holds_deed(&self, nonce: u64) -> bool {
        self.attachments.of_type(DEED).any(|record| record.key.ends_with(&nonce.to_be_bytes()))
    }

    /// How many there have ever been.
    fn deed_count(&self) -> u64 {
        self.attachments.of_type(DEED).last().map_or(0, |record| number(&record.key))
    }

    /// The records that add a new deed and forget an old one.
    pub(crate) fn records_of_deed(&self, deed: &Deed) -> Vec<Record> {
        let held: Vec<_> = self.attachments.of_type(DEED).collect();
        let key = [self.deed_count() + 1, deed.nonce].map(u64::to_be_bytes).concat();
        let (key, body) = (key.into(), deed.encode().into());
        let new = Record { id: DEED, skip_safe: false, tombstone: false, scope: Scope::Cluster, key, body };
        let forget = |record: &Record| Record { tombstone: true, body: Bytes::new(), ..record.clone() };
        [new].into_iter().chain(to_forget(&held, &deed.token).map(forget)).collect()
    }
}

/// The oldest of the token that has most, once that has [`MAX_DEEDS`] or all have twice as many. It is none of the latest.
fn to_forget<'a>(held: &[&'a Record], author: &str) -> Option<&'a Record> {
    let older = held.get(..held.len().checked_sub(MAX_DEEDS)? + 1)?;
    let token_of = |record: &'a Record| {
        let start = <((u64, i64), &str)>::take(&mut windlass_base::Reader::new(&record.body));
        start.map_or("", |it| it.1)
    };
    let mut counts = BTreeMap::from([(author, 1)]);
    held.iter().for_each(|it| *counts.entry(token_of(it)).or_default() += 1);
    let (count, oldest) = older.iter().rev().map(|it| (counts[token_of(it)], *it)).max_by_key(|it| it.0)?;
    (count > MAX_DEEDS || held.len() >= 2 * MAX_DEEDS).then_some(oldest)
}
