//! Having a stream's writer answer a short query.
//!
//! In a large cluster a node is asked a few times a second, each time about another table. It would load that table's
//! schema, fetch the catalog's news and connect to the shard's owner, all for one query. The database's writer has all
//! three at hand, and reads the log's tail itself.
//!
//! A query changes nothing, so the node that was asked runs it after all if anything goes amiss. That is also where
//! every error is worded, and where every long query and large result is dealt with.

mod message;

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use windlass_base::metrics::Counter;
use windlass_base::{DatabaseId, Env, HashMap};
use windlass_catalog::Database;
use windlass_catalog::wire::Wire;
use windlass_peer::{Network, Service};
use windlass_sql::{Body, Params, Permit, Request, Source};

use self::message::{Referral, Reply};
use crate::Door;
use crate::access::Caller;
use crate::reading::Reading;

/// How long a writer has for a query. That is enough for a cold segment on S3.
const PATIENCE: Duration = Duration::from_millis(300);
/// After a query that was too much for its writer, this node answers that database's queries itself for this long.
const RESPITE: Duration = Duration::from_secs(5);
/// A larger result would hold up the batches that share its connection.
const MAX_ANSWER_BYTES: usize = 128 << 10;
/// A writer that has this many referred queries in progress is behind, and sends further ones back.
const MAX_IN_PROGRESS: usize = 24;

pub(crate) struct Referrals {
    room: Semaphore,
    network: Arc<dyn Network>,
    /// The databases whose queries are not referred, and until when.
    kept: Mutex<HashMap<DatabaseId, Instant>>,
    returned: Counter,
}

impl Referrals {
    pub fn new(env: &Env, network: Arc<dyn Network>) -> Self {
        let help = "Queries that this node referred to a writer, and then ran itself";
        Self {
            room: Semaphore::new(MAX_IN_PROGRESS),
            network,
            kept: Mutex::default(),
            returned: env.metrics().counter("sql_returned_queries", help),
        }
    }

    fn keeps(&self, database: DatabaseId) -> bool {
        self.kept.lock().get(&database).is_some_and(|&until| Instant::now() < until)
    }

    fn keep(&self, database: DatabaseId) {
        let (mut kept, now) = (self.kept.lock(), Instant::now());
        kept.retain(|_, until| now < *until);
        kept.insert(database, now + RESPITE);
    }
}

/// The whole result in the format named, or `None` if this node must run the query.
pub(crate) async fn ask(reading: &Reading, request: &Request, format: &str) -> Option<Bytes> {
    let Reading { door, caller, address } = reading;
    let (referrals, session) = (&door.referrals, door.node.session()?);
    let catalog = Some(session.log.current()).filter(|catalog| session.log.refers(catalog))?;
    let database = catalog.database_named(&request.database)?;
    let is_query_node = catalog.is_query_node(catalog.member(session.incarnation)?);
    if is_query_node || referrals.keeps(database.id) || !request.params.is_empty() {
        return None;
    }
    // This node stamps the lines that it is sent, so it is the one which must give `now()`.
    session.shards.clock().check_wall().await;
    let (table, sql) = request.as_one_scan(door.env.present_nanos())?;
    let shards = match database.shards() {
        only @ [_] => only,
        _ => {
            let directory = timeout(PATIENCE, session.log.tables(database.id)).await.ok()?.ok()?;
            database.shards_of_table(directory.get(&table)?)
        }
    };
    // Each of a table's homes has its schema.
    let shard = shards.get(door.env.random() as usize % shards.len().max(1))?;
    let (streams, stream) = (session.shards.streams(), catalog.stream(catalog.route(shard)?.stream)?);
    let writer = streams.referee(&catalog, stream.id)?;
    let referral = Referral {
        token: if let Caller::Scoped(token) = caller { Some(token.listed_hash()?) } else { None },
        address: address.map(|address| address.to_string()),
        database: &request.database,
        sql: &sql,
        format,
    };
    let (network, to) = (referrals.network.clone(), writer.peer_address.as_str().into());
    let message = referral.encode().into();
    let call = async {
        let mut turn = streams.turn_to_ask(&catalog, stream, database.id).await;
        turn.carry(async move { network.call(&to, Service::Referral, message).await }).await.ok()
    };
    let reply = timeout(door.env.stretch(PATIENCE), call).await.ok().flatten().unwrap_or_default();
    match Reply::decode(&reply) {
        Ok(Reply::Answer(body)) => return Some(reply.slice_ref(body)),
        Ok(Reply::Failed) => {}
        Ok(Reply::TooMuch) | Err(_) => referrals.keep(database.id),
    }
    referrals.returned.inc();
    None
}

/// Answers the queries that other nodes refer to this one.
pub(crate) fn serve(door: &Arc<Door>) {
    // Weak, since the door holds the network.
    let weak = Arc::downgrade(door);
    let handler = move |message| handle(weak.clone(), message);
    door.referrals.network.serve(&door.env, Service::Referral, Arc::new(handler));
}

async fn handle(door: Weak<Door>, message: Bytes) -> Bytes {
    let Some(door) = door.upgrade() else { return Reply::Failed.encode().into() };
    let Ok(_room) = door.referrals.room.try_acquire() else { return Reply::TooMuch.encode().into() };
    let started = Instant::now();
    let body = timeout(door.env.stretch(PATIENCE), answer(door.clone(), &message)).await;
    let reply = match &body {
        Ok(Some((Body::Whole(body), database))) if body.len() <= MAX_ANSWER_BYTES => {
            // One that is handed back is counted by the node that then runs it.
            door.engine.usage().answered(database, started.elapsed());
            Reply::Answer(body)
        }
        Ok(None) => Reply::Failed,
        Ok(Some(_)) | Err(_) => Reply::TooMuch,
    };
    reply.encode().into()
}

async fn answer(door: Arc<Door>, message: &[u8]) -> Option<(Body, Arc<Database>)> {
    let Referral { token, address, database, sql, format } = Referral::decode(message).ok()?;
    // The query's own read of the tail shows whether the token still holds.
    let caller = match token {
        Some(hash) => Caller::Scoped(Permit::new(door.node.session()?.log.current().token(&hash)?)),
        None => Caller::Operator,
    };
    let address = address.and_then(|address| address.parse::<SocketAddr>().ok());
    let reading = Reading { door, caller, address };
    let request = Request { database: database.into(), sql: sql.into(), params: Params::default() };
    let body = reading.door.engine.uncounted().respond(&reading, request, format.parse().ok()?).await.ok()?;
    Some((body, reading.tenant(database)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_messages_keep_their_bytes() {
        let referral =
            Referral { token: None, address: Some("a".into()), database: "d", sql: "q", format: "f" };
        assert_eq!(referral.encode(), b"\0\x01\x01a\x01d\x01q\x01f");
        let replies = [Reply::Answer(b"[]"), Reply::Failed, Reply::TooMuch];
        assert_eq!(replies.map(|reply| reply.encode()).concat(), b"\x01\x02[]\x02\x03");
    }
}
