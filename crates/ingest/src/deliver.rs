//! Getting rows to the owners of their shards.
//!
//! Delivery goes in rounds. Each routes what is left by the newest catalog, sends every owner one
//! message, and waits until each has answered or has lost a shard. These rules keep a late copy of
//! a batch from undoing a later write:
//!
//! - A batch without a verdict keeps its ID as long as its tenure lasts, so that the owner applies
//!   it once. It is not given up, even if the rest of the request must be resolved again.
//! - A batch that is sent after a verdict, or to another tenure, has a new ID.
//! - Once a batch goes to a later epoch, the call to the earlier one has been dropped, so no answer
//!   from it can count. Its owner could otherwise acknowledge while a copy is still on its way to
//!   the new one, where it would land on top of the client's next write.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{DatabaseId, Incarnation, Sequence};
use windlass_batch::{Batch, Cause, Rows, RowsBuilder, Verdict, WriteReply, WriteRequest};
use windlass_catalog::{Catalog, Database, Shard};
use windlass_peer::{CallError, Service};

use crate::progress::{Obstacle, Progress};
use crate::receiver::Shared;
use crate::tickets::Ticket;

/// How long an owner may be silent before the log's tail is read, in case news of a move was missed.
const TAIL_READ_INTERVAL: Duration = Duration::from_millis(250);
/// A first copy sent this close to the deadline would mostly turn a clean failure into an unknown one.
const LAST_CALL: Duration = Duration::from_millis(150);

/// The most rows in flight for one request. They are copied into a message and again into a WAL object,
/// and an owner can push back only between batches.
const SLICE_BYTES: usize = 8 << 20;

/// Rows whose IDs were live at `stamp`.
pub(crate) struct Parcel {
    pub database: DatabaseId,
    pub stamp: Sequence,
    pub rows: Rows,
}

pub(crate) enum Delivered {
    Saved,
    /// Something was dropped, and the request must be resolved again. No copy of any batch can
    /// still gain a place in a current tenure.
    Stale,
}

/// A batch that has an ID and no verdict.
struct Addressed<'a> {
    owner: Incarnation,
    batch: Batch,
    _ticket: Ticket<'a>,
}

impl Addressed<'_> {
    fn tenure_lasts(&self, catalog: &Catalog) -> bool {
        catalog.shard(self.batch.shard).is_some_and(|shard| shard.is_held_by(self.owner, self.batch.epoch))
    }
}

struct Delivery<'a> {
    shared: &'a Shared,
    progress: &'a Progress,
    database: DatabaseId,
    stamp: Sequence,
    /// No two of these, or of `addressed`, share a series, so their order does not matter.
    unaddressed: Vec<Rows>,
    addressed: Vec<Addressed<'a>>,
}

/// Sends until every row is saved or the IDs turn out stale. Never gives up.
pub(crate) async fn deliver(shared: &Shared, mut parcel: Parcel, progress: &Progress) -> Delivered {
    // One after another, so that a later line still wins.
    while !parcel.rows.is_empty() {
        let slice = Parcel { rows: parcel.rows.take_front(SLICE_BYTES), ..parcel };
        if let Delivered::Stale = deliver_slice(shared, slice, progress).await {
            return Delivered::Stale;
        }
    }
    Delivered::Saved
}

async fn deliver_slice(shared: &Shared, parcel: Parcel, progress: &Progress) -> Delivered {
    let Parcel { database, stamp, rows } = parcel;
    let mut delivery =
        Delivery { shared, progress, database, stamp, unaddressed: vec![rows], addressed: Vec::new() };
    let mut last_call = LAST_CALL;
    loop {
        let catalog = shared.log.current();
        let stale = !delivery.address(&catalog);
        if stale && delivery.addressed.is_empty() {
            progress.note(Obstacle::Dropped);
            return Delivered::Stale;
        }
        if !progress.is_exposed() && Instant::now() + last_call > progress.deadline() {
            std::future::pending::<()>().await;
        }
        let began = Instant::now();
        let owners_sequence = delivery.send_all(&catalog).await;
        // An owner that cannot reach the store takes a second to refuse, and would take as long again.
        let refused_slowly =
            !progress.is_exposed() && catalog.topology_sequence() == shared.log.current().topology_sequence();
        last_call = LAST_CALL + if refused_slowly { began.elapsed() } else { Duration::ZERO };
        if delivery.addressed.is_empty() && delivery.unaddressed.is_empty() {
            return Delivered::Saved;
        }
        shared.counters.retries.inc();
        delivery.pause(&catalog, owners_sequence).await;
    }
}

impl<'a> Delivery<'a> {
    /// Gives an ID and a tenure to all rows that can have one. Returns false if their IDs are stale.
    fn address(&mut self, catalog: &Catalog) -> bool {
        let ended = self.addressed.extract_if(.., |sent| !sent.tenure_lasts(catalog));
        self.unaddressed.extend(ended.map(|sent| sent.batch.rows));
        let tables = self.unaddressed.iter().flat_map(Rows::iter).map(|row| row.table());
        if catalog.tables_invalidated_since(self.database, self.stamp, tables) {
            return false;
        }
        let database = catalog.database(self.database).expect("it was not dropped");
        for (shard, rows) in
            std::mem::take(&mut self.unaddressed).into_iter().flat_map(|rows| split(database, rows))
        {
            let Some(owner) = shard.owner else {
                self.progress.note(Obstacle::NoOwner);
                self.unaddressed.push(rows);
                continue;
            };
            let ticket = self.shared.tickets.issue();
            let (id, stamp) = (ticket.id, catalog.sequence());
            let batch =
                Batch { id, database: self.database, shard: shard.id, epoch: shard.epoch, stamp, rows };
            self.addressed.push(Addressed { owner, batch, _ticket: ticket });
        }
        true
    }

    /// One round. Returns the newest catalog that an owner's complaint referred to.
    async fn send_all(&mut self, catalog: &Catalog) -> Sequence {
        let mut all = std::mem::take(&mut self.addressed);
        all.sort_by_key(|sent| sent.owner);
        let messages = || all.chunk_by(|a, b| a.owner == b.owner);
        let replies = join_all(messages().map(|batches| self.send(catalog, batches))).await;

        let (mut verdicts, mut newest) = (Vec::with_capacity(all.len()), Sequence(0));
        for (batches, reply) in messages().zip(replies) {
            let Some(reply) = reply else {
                verdicts.extend(batches.iter().map(|_| None));
                continue;
            };
            newest = newest.max(reply.sequence);
            verdicts.extend(reply.verdicts.into_iter().map(Some));
        }
        for (sent, verdict) in all.into_iter().zip(verdicts) {
            match verdict {
                None => self.addressed.push(sent),
                Some(Verdict::Saved) => {}
                Some(Verdict::Refused(cause) | Verdict::Unknown(cause)) => {
                    self.progress.note(obstacle(cause));
                    self.unaddressed.push(sent.batch.rows);
                }
            }
        }
        newest
    }

    /// Sends one owner its batches. Gives `None` if there is no answer, or no point in waiting for one.
    async fn send(&self, catalog: &Catalog, batches: &[Addressed<'_>]) -> Option<WriteReply> {
        let Self { shared, progress, .. } = self;
        let owner = catalog.member(batches[0].owner).expect("a shard's owner is a member");
        let request = WriteRequest {
            receiver: shared.log.incarnation(),
            low_water: shared.tickets.low_water(),
            waited: progress.waited(),
            batches: batches.iter().map(|sent| sent.batch.clone()).collect(),
        };
        let address = owner.peer_address.as_str().into();
        progress.note(Obstacle::OwnerSilent);
        progress.expose(batches.len());
        let answer = tokio::select! {
            biased;
            answer = shared.network.call(&address, Service::Write, request.encode()) => answer,
            () = self.watch_log(|catalog| !batches.iter().all(|sent| sent.tenure_lasts(catalog))) => return None,
        };
        if let Err(CallError::NotSent(_)) = answer {
            progress.withdraw(batches.len());
        }
        let reply =
            WriteReply::decode(&answer.ok()?).ok().filter(|reply| reply.verdicts.len() == batches.len())?;
        progress
            .withdraw(reply.verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Refused(_))).count());
        Some(reply)
    }

    /// Waits until the next round is worth trying: the topology has changed, or some time has passed.
    async fn pause(&self, routed_by: &Catalog, owners_sequence: Sequence) {
        let log = &self.shared.log;
        let news = async {
            let _ = if owners_sequence > routed_by.sequence() {
                log.catch_up(owners_sequence).await
            } else {
                log.fresh().await
            };
            std::future::pending().await
        };
        let changed = self.watch_log(|catalog| catalog.topology_sequence() > routed_by.sequence());
        let either = async {
            tokio::select! { biased; () = changed => {}, () = news => {} }
        };
        let _ = timeout(self.progress.next_pause(&self.shared.env), either).await;
    }

    /// Returns once the catalog satisfies `condition`.
    async fn watch_log(&self, mut condition: impl FnMut(&Catalog) -> bool) {
        let log = &self.shared.log;
        let mut updates = log.subscribe();
        let pushed = async { updates.wait_for(|catalog| condition(catalog)).await.is_ok() };
        let poll = async {
            loop {
                sleep(TAIL_READ_INTERVAL).await;
                let _ = log.fresh().await;
            }
        };
        tokio::select! { biased; true = pushed => {}, () = poll => {} }
    }
}

fn obstacle(cause: Cause) -> Obstacle {
    match cause {
        Cause::Moved => Obstacle::NoOwner,
        Cause::Stale => Obstacle::Dropped,
        Cause::Overloaded => Obstacle::OwnerOverloaded,
        Cause::Store => Obstacle::Store,
    }
}

/// Divides rows among shards, keeping their order. Most databases have one shard, and nothing is copied.
fn split(database: &Database, rows: Rows) -> Vec<(&Arc<Shard>, Rows)> {
    if let [only] = database.shards() {
        return vec![(only, rows)];
    }
    let mut parts = BTreeMap::new();
    for row in rows.iter() {
        let shard = database.shard_for(row.table(), row.hash());
        parts.entry(shard.id).or_insert_with(|| (shard, RowsBuilder::default())).1.push_row(row);
    }
    parts.into_values().map(|(shard, rows)| (shard, rows.finish())).collect()
}
