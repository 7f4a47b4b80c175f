//! A database's series.
//!
//! Its keeper has a fingerprint of each, so at the limit it refuses new series and no others. It gets them by a *census*, which
//! is a scan, and adds those that it admits. Each node remembers the series that were admitted, and asks only about the rest.
//!
//! A census of a large database takes long, so the keeper's successor has the fingerprints too, and answers when it does not.

mod book;
pub(crate) mod census;
mod keeping;
mod known;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use windlass_base::metrics::Counter;
use windlass_base::{DatabaseId, Env, HashMap, TableId};
use windlass_batch::series_hash;
use windlass_catalog::{Catalog, Database, Member};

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

/// No keeper says which of some series are new. Ask again.
#[derive(Debug)]
pub struct KeeperSilent;

pub(crate) struct Series {
    known: OnceLock<Known>,
    kept: Mutex<HashMap<DatabaseId, Arc<keeping::Kept>>>,
    refused: Counter,
}

impl Series {
    pub fn new(env: &Env) -> Self {
        let refused =
            env.metrics().counter("refused_series", "Lines that this node refused as a keeper of series");
        Self { known: OnceLock::new(), kept: Mutex::default(), refused }
    }
}

impl Limits {
    /// Admits the series of some lines to a database that has a limit, as far as it has room. Those at the places `forced`
    /// are admitted in any case, and with `is_whole` none is unless all are. `unnamed` further ones have no hash yet.
    ///
    /// Writes go on while both keepers of a large database are still counting it.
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
        let Some(SeriesReply { refused, room }) = self.ask_keepers(ask).await? else { return Ok(all) };
        let refused = Vec::from_iter(refused.iter().filter_map(|&at| unknown.get(at as usize).copied()));
        if !is_whole || refused.is_empty() && room >= unnamed {
            let admitted = unknown.iter().filter(|at| refused.binary_search(at).is_err());
            admitted.chain(&forced).for_each(|&at| known.add(hashes[at as usize]));
        }
        Ok(Admission { refused, room })
    }

    /// The word of the first that has counted. `None` if each says that it has not.
    async fn ask_keepers(&self, ask: SeriesAsk<'_>) -> Result<Option<SeriesReply>, KeeperSilent> {
        let (keepers, ask, mut outcome) =
            (self.keepers_of(ask.database.0.into()), Ask::Series(ask), Ok(None));
        for keeper in keepers {
            match self.ask(&keeper, &ask, PATIENCE).await {
                Some(Some(reply)) => return Ok(Some(reply)),
                Some(None) => {}
                None => outcome = Err(KeeperSilent),
            }
        }
        outcome
    }

    /// Has the keepers count the series of a database that has just been given a limit. `None` if that takes long.
    pub async fn count_series(&self, catalog: &Catalog, database: DatabaseId) -> Option<u64> {
        let ask = Ask::Count { database, seen: catalog.sequence() };
        let count = async |keeper: Arc<Member>| self.ask(&keeper, &ask, COUNT_PATIENCE * 5 / 4).await?;
        join_all(self.keepers_of(database.0.into()).map(count)).await.into_iter().find_map(|it| it)
    }
}
