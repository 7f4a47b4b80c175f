//! Having other nodes run parts of a query.
//!
//! What a part is, this crate does not know. It picks the helpers, carries a request to one and its whole result back, and
//! lets the helper read shards from its own copy where that costs the writes little. A part changes nothing, so the asker
//! may give it up at any time and run it itself. Only nodes of one release help each other. These messages are sent from
//! the level of `HELP` on.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;
use windlass_base::{DatabaseId, HashMap, ShardId};
use windlass_catalog::records::HELP;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Member, wire_enum};
use windlass_peer::{Address, Service};
use windlass_scan::Scan;

use crate::{Query, Reader, shards_for};

/// The asker takes in all their results, so more would gain little.
const MAX_HELPERS: usize = 31;
const CANCEL_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq)]
enum Request<'a> {
    Run {
        /// Random.
        id: u64,
        release: &'a str,
        /// The shards whose owners have said that followers would pay.
        followed: Vec<ShardId>,
        part: &'a [u8],
    },
    Cancel {
        id: u64,
    },
}

#[derive(Debug, PartialEq)]
enum Reply<'a> {
    Done(&'a [u8]),
    Declined(&'a str),
}

wire_enum!(Request<'a> { 1 => Run { id, release, followed, part }, 2 => Cancel { id } });
wire_enum!(Reply<'a> { 1 => Done(result), 2 => Declined(why) });

/// A node that may run parts of one query.
pub struct Helper {
    query: Query,
    database: DatabaseId,
    member: Arc<Member>,
}

impl Query {
    /// Those that may help with `scans`: the query nodes if there are any, or else the owners and whoever may follow them.
    /// From now on this node too reads its own copies. A standby's query has none, since it reads as of one cut.
    pub fn helpers(&self, database: DatabaseId, scans: &[&Scan]) -> Vec<Helper> {
        let (reader, catalog) = (self.reader(), self.catalog());
        let me = catalog.member(reader.log.incarnation());
        let can_be_helped = catalog.level() >= HELP.level() && !reader.log.is_mirror();
        let Some((me, found)) = me.zip(catalog.database(database)).filter(|_| can_be_helped) else {
            return Vec::new();
        };
        let shards = Vec::from_iter(scans.iter().flat_map(|scan| shards_for(found, scan)));
        let mut members = reader.chooser.for_parts(catalog, &shards);
        members.retain(|it| it.incarnation != me.incarnation && it.version == me.version);
        members.truncate(MAX_HELPERS);
        // So a part goes to the same node each time, whose cache has its pages.
        members.sort_by(|a, b| a.name.cmp(&b.name));
        if !members.is_empty() {
            self.spread();
        }
        members.into_iter().map(|member| Helper { query: self.clone(), database, member }).collect()
    }
}

impl Helper {
    /// Whether it owns the first shard that `scan` reads.
    pub fn owns(&self, scan: &Scan) -> bool {
        let database = self.query.catalog().database(self.database);
        database.is_some_and(|it| shards_for(it, scan)[0].owner == Some(self.member.incarnation))
    }

    /// Gives the result of `part`, or why there is none. This has no time limit. Dropping it cancels the part.
    pub async fn run(&self, part: &[u8]) -> Result<Bytes, String> {
        let reader = self.query.reader();
        let (id, to) = (reader.env.random(), Address::from(self.member.peer_address.as_str()));
        let request =
            Request::Run { id, release: &self.member.version, followed: self.query.burdened(), part };
        let mut cancel = CancelOnDrop(Some((reader.clone(), to.clone(), id)));
        let reply = reader.network.call(&to, Service::Help, request.encode().into()).await;
        let reply = reply.map_err(|error| error.to_string())?;
        cancel.0 = None;
        match Reply::decode(&reply).map_err(|error| error.to_string())? {
            Reply::Done(result) => Ok(reply.slice_ref(result)),
            Reply::Declined(why) => Err(why.into()),
        }
    }
}

struct CancelOnDrop(Option<(Reader, Address, u64)>);

impl Drop for CancelOnDrop {
    /// If this is lost, the part runs to its end.
    fn drop(&mut self) {
        let Some((Reader { env, network, .. }, to, id)) = self.0.take() else { return };
        let request = Request::Cancel { id }.encode().into();
        env.spawn(timeout(CANCEL_PATIENCE, async move { network.call(&to, Service::Help, request).await }));
    }
}

/// The parts that this node is running for others.
#[derive(Default)]
pub struct Errands(Mutex<HashMap<u64, oneshot::Sender<()>>>);

impl Errands {
    /// Answers a request of [`Service::Help`]. `run` is given a part, and the reader to run it with.
    pub async fn answer<F>(
        &self,
        reader: Option<Reader>,
        message: Bytes,
        run: impl FnOnce(Reader, Bytes) -> F,
    ) -> Bytes
    where
        F: Future<Output = Result<Vec<u8>, String>>,
    {
        let work = async {
            let (id, release, followed, part) =
                match Request::decode(&message).map_err(|it| it.to_string())? {
                    Request::Run { id, release, followed, part } => (id, release, followed, part),
                    Request::Cancel { id } => {
                        return Ok(self.0.lock().remove(&id).map(|_| Vec::new()).unwrap_or_default());
                    }
                };
            let is_meant = |reader: &Reader| {
                reader.log.current().member(reader.log.incarnation()).is_some_and(|me| me.version == release)
            };
            let reader = reader.filter(is_meant).ok_or("it is leaving, or of another release")?;
            let (wanted, cancelled) = oneshot::channel();
            self.0.lock().insert(id, wanted);
            let reader = Reader { followed: Some(followed.into()), ..reader };
            let outcome = tokio::select! {
                outcome = run(reader, message.slice_ref(part)) => outcome,
                _ = cancelled => Err("it was cancelled".into()),
            };
            self.0.lock().remove(&id);
            outcome
        };
        match &work.await {
            Ok(result) => Reply::Done(result).encode().into(),
            Err(why) => Reply::Declined(why).encode().into(),
        }
    }
}

#[test]
fn the_messages_keep_their_bytes() {
    let run = Request::Run { id: 7, release: "r", followed: vec![ShardId(3)], part: b"p" };
    assert_eq!(
        [run.encode(), Request::Cancel { id: 7 }.encode()].concat(),
        b"\x01\x07\x01r\x01\x03\x01p\x02\x07"
    );
    assert_eq!([Reply::Done(b"x").encode(), Reply::Declined("w").encode()].concat(), b"\x01\x01x\x02\x01w");
}
