//! Who made each administrative change.
//!
//! A deed is committed in one intent with its change, so neither is ever there without the other. The log keeps
//! all of them for good, and every node holds the latest.

use bytes::Bytes;

use crate::records::DEED;
use crate::wire::Wire;
use crate::{Catalog, Record, Scope, wire_struct};

/// How many deeds every node holds, and every checkpoint's root.
pub const MAX_DEEDS: usize = 1000;

/// One administrative change. Texts that do not apply are empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deed {
    /// Random for each request, so that one which is sent twice is noted once.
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

impl Catalog {
    /// The latest deeds, oldest first.
    pub fn deeds(&self) -> impl Iterator<Item = Deed> {
        // A later release may add fields at the end.
        let read = |record: &Record| Deed::take(&mut windlass_base::Reader::new(&record.body)).ok();
        self.attachments.of_type(DEED).filter_map(read)
    }

    /// The records that add a deed and forget the oldest, if it is new. A key is a count and then the nonce.
    pub(crate) fn records_of_deed(&self, deed: &Deed) -> Vec<Record> {
        let held: Vec<_> = self.attachments.of_type(DEED).collect();
        let nonce = deed.nonce.to_be_bytes();
        if held.iter().any(|record| record.key.ends_with(&nonce)) {
            return Vec::new();
        }
        let last =
            held.last().and_then(|record| record.key.first_chunk()).map_or(0, |&it| u64::from_be_bytes(it));
        let (key, body) = ([(last + 1).to_be_bytes(), nonce].concat().into(), deed.encode().into());
        let new = Record { id: DEED, skip_safe: false, tombstone: false, scope: Scope::Cluster, key, body };
        let oldest = &held[..(held.len() + 1).saturating_sub(MAX_DEEDS)];
        let forget = |&record: &&Record| Record { tombstone: true, body: Bytes::new(), ..record.clone() };
        [new].into_iter().chain(oldest.iter().map(forget)).collect()
    }
}
