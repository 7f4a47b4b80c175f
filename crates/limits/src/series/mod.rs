//! A database's series.
//!
//! Its keeper has a *book* of those that are stored, which it gets by a *census*, a scan. A write *claims* places for its new
//! series before it changes anything, and afterwards says whether they were saved. A line is refused only if the stored
//! series and its own request's fill the limit, by a book that is known to be current. In any doubt the write waits.
//!
//! A census of a large database takes long, so a second keeper, the first one's *fellow*, has a book too.
//!
//! | Module | Job |
//! |---|---|
//! | `claim`, `known` | A write's side, and the series that it need not ask about |
//! | `ledger`, `book` | What a keeper knows and answers, without any I/O |
//! | `keeping`, `census` | A keeper's waiting, counting and talking |
//! | `message`, `previous` | What is sent, and what is sent to and by release 0.9.0 |

mod book;
pub(crate) mod census;
mod claim;
mod keeping;
mod known;
mod ledger;
pub(crate) mod message;
pub(crate) mod previous;

use std::borrow::Cow;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use windlass_base::metrics::Counter;
use windlass_base::{ColumnKind, DatabaseId, Env, HashMap, TableId};
use windlass_batch::{SeriesKey, series_hash};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Database, Member, TableSchema};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::claim::{Claim, InDoubt, Saving, Wanted};
use self::known::Known;
use crate::Limits;
use crate::message::Ask;

/// It covers the keeper's wait for a census, and leaves a write time to be saved.
const PATIENCE: Duration = Duration::from_millis(2600);
/// Within the time that an operator's command waits for an answer.
const COUNT_PATIENCE: Duration = Duration::from_secs(20);
/// A write that was let in this long ago has been saved, or never will be.
const UNDER_WAY_FOR: Duration = Duration::from_secs(6);
/// A write can wait for a census that takes less, and for the one before it.
const QUICK: Duration = Duration::from_secs(1);
/// A census notes the end of each series whose last row expires within this, and every write of such a one asks a keeper.
const ENDING_WITHIN: Duration = Duration::from_secs(300);

/// Tells a series from the others of its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SeriesHash(pub u64);

impl SeriesHash {
    #[inline]
    pub fn of(table: TableId, key: &[u8]) -> Self {
        Self(series_hash(key) ^ u64::from(table.0).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// That of a line's row, or else one by its names and values, if its table or a tag is new.
    pub fn of_line(name: &str, table: Option<&TableSchema>, tags: &[(Cow<'_, str>, Cow<'_, str>)]) -> Self {
        let by_ids = table.and_then(|table| {
            let id_of =
                |name: &str| table.column(name).filter(|it| it.kind == ColumnKind::Tag).map(|it| it.id);
            let tags = tags.iter().map(|(name, value)| Some((id_of(name)?, &**value)));
            Some(Self::of(table.id, &SeriesKey::encode(tags.collect::<Option<Vec<_>>>()?)))
        });
        by_ids.unwrap_or_else(|| Self::of_names(name, tags.iter().map(|it| (&*it.0, &*it.1))))
    }

    /// The tags may come in any order.
    fn of_names<'a>(table: &str, tags: impl Iterator<Item = (&'a str, &'a str)>) -> Self {
        let each = tags.map(|(name, value)| xxh3_64_with_seed(value.as_bytes(), xxh3_64(name.as_bytes())));
        Self(xxh3_64_with_seed(table.as_bytes(), each.fold(0, u64::wrapping_add)))
    }
}

/// Changes with every order that can take series out of a database, or bring them back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition(u64);

impl Edition {
    pub fn of(database: &Database) -> Self {
        let mut terms = (database.invalidated, database.shown_retention()).encode();
        let own = database.tables_with_rules().filter(|it| it.1.retention.is_some()).map(|it| it.0);
        for table in own.chain(database.shortenings().filter_map(|it| it.0)) {
            (table, database.shown_retention_of(table)).put(&mut terms);
        }
        Self(xxh3_64_with_seed(&terms, database.id.0.into()))
    }
}

pub(crate) struct Series {
    known: OnceLock<Known>,
    kept: Mutex<HashMap<DatabaseId, Arc<keeping::Kept>>>,
    claims: AtomicU64,
    refused: Counter,
}

impl Series {
    pub fn new(env: &Env) -> Self {
        let refused =
            env.metrics().counter("refused_series", "Lines that this node refused as a keeper of series");
        Self { known: OnceLock::new(), kept: Mutex::default(), claims: AtomicU64::default(), refused }
    }
}

impl Limits {
    /// Has the keepers count the series of a database that has just been given a limit. `None` if that takes long.
    pub async fn count_series(&self, catalog: &Catalog, database: DatabaseId) -> Option<u64> {
        let ask = Ask::Count { database, seen: catalog.sequence() };
        let count = async |keeper: Arc<Member>| self.ask(&keeper, &ask, COUNT_PATIENCE * 5 / 4).await?;
        join_all(self.keepers_of(database.0.into()).map(count)).await.into_iter().find_map(|it| it)
    }
}
