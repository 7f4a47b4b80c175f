//! A database's series.
//!
//! Its keeper has a fingerprint of each, so at the limit it refuses new series and no others. It gets them by a *census*, which
//! is a scan, and adds those that it admits. Each node remembers the series that were admitted, and asks only about the rest.

mod book;
pub(crate) mod census;
mod keeping;
mod known;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use windlass_base::metrics::Counter;
use windlass_base::{DatabaseId, Env, HashMap, HashSet, TableId};
use windlass_batch::series_hash;
use windlass_catalog::{Catalog, Database};

use self::known::Known;
use crate::Limits;
use crate::message::{Ask, SeriesAsk, SeriesReply};

/// It covers the keeper's wait for a census, and leaves a write time to be saved.
const PATIENCE: Duration = Duration::from_millis(2600);
/// Within the time that an operator's command waits for an answer.
const COUNT_PATIENCE: Duration = Duration::from_secs(20);

/// Tells a series from the others of its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SeriesHash(pub u64);

impl SeriesHash {
    #[inline]
    pub fn of(table: TableId, key: &[u8]) -> Self {
        Self(series_hash(key) ^ u64::from(table.0).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
}

/// What a limit makes of some series.
#[derive(Debug, PartialEq)]
pub struct Admission {
    /// Rising places among those that were asked about.
    pub refused: Vec<u32>,
    /// So many of the unnamed ones may be made.
    pub room: u64,
}

/// The database was full, and its keeper does not say which of some series are new. Ask again.
#[derive(Debug)]
pub struct KeeperSilent;

pub(crate) struct Series {
    known: OnceLock<Known>,
    /// The databases that were full at their keepers' last word.
    full: Mutex<HashSet<DatabaseId>>,
    kept: Mutex<HashMap<DatabaseId, Arc<keeping::Kept>>>,
    refused: Counter,
}

impl Series {
    pub fn new(env: &Env) -> Self {
        let refused =
            env.metrics().counter("refused_series", "Lines that this node refused as a keeper of series");
        Self { known: OnceLock::new(), full: Mutex::default(), kept: Mutex::default(), refused }
    }
}

impl Limits {
    /// Admits the series of some lines to a database that has a limit, as far as it has room. Those at the places `forced`
    /// are admitted in any case, and with `is_whole` none is unless all are. `unnamed` further ones have no hash yet.
    ///
    /// Writes go on while a large database is being counted, and while the keeper of one that had room is silent.
    pub async fn admit_series(
        &self,
        (catalog, database): (&Catalog, &Database),
        (hashes, forced): (&[SeriesHash], &[u32]),
        unnamed: u64,
        is_whole: bool,
    ) -> Result<Admission, KeeperSilent> {
        let (series, all) = (&self.0.series, Admission { refused: Vec::new(), room: unnamed });
        let known = series.known.get_or_init(Known::new).of(database);
        let mut unknown = known.lacking(hashes);
        if unknown.is_empty() && unnamed == 0 {
            return Ok(all);
        }
        let forced = Vec::from_iter(unknown.extract_if(.., |at| forced.binary_search(at).is_ok()));
        let bytes =
            |places: &[u32]| Vec::from_iter(places.iter().map(|&at| hashes[at as usize].0.to_le_bytes()));
        let (sure, asked, seen) = (bytes(&forced), bytes(&unknown), catalog.sequence());
        let (forced_bytes, asked) = (sure.as_flattened(), asked.as_flattened());
        let ask =
            SeriesAsk { database: database.id, seen, forced: forced_bytes, hashes: asked, unnamed, is_whole };
        let reply =
            async { self.ask(&*self.keeper_of(database.id.0.into())?, &Ask::Series(ask), PATIENCE).await };
        let SeriesReply { refused, room } = match reply.await {
            Some(Some(reply)) => reply,
            None if series.full.lock().contains(&database.id) => return Err(KeeperSilent),
            Some(None) | None => return Ok(all),
        };
        match room {
            0 => series.full.lock().insert(database.id),
            _ => series.full.lock().remove(&database.id),
        };
        let refused = Vec::from_iter(refused.iter().filter_map(|&at| unknown.get(at as usize).copied()));
        if !is_whole || refused.is_empty() && room >= unnamed {
            let admitted = unknown.iter().filter(|at| refused.binary_search(at).is_err());
            admitted.chain(&forced).for_each(|&at| known.add(hashes[at as usize]));
        }
        Ok(Admission { refused, room })
    }

    /// Has the keeper count the series of a database that has just been given a limit. `None` if that takes long.
    pub async fn count_series(&self, catalog: &Catalog, database: DatabaseId) -> Option<u64> {
        let ask = Ask::Count { database, seen: catalog.sequence() };
        self.ask(&*self.keeper_of(database.0.into())?, &ask, COUNT_PATIENCE * 5 / 4).await?
    }
}
