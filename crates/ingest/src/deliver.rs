//! Getting rows saved, each once.
//!
//! Delivery goes in rounds. Each routes what is left by the newest catalog, sends one batch to each stream, and waits
//! for the verdicts. Rows are sent again, under a new ID, only after a verdict that they were not saved and never will
//! be. So no copy of a batch can undo a later write.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use windlass_base::{DatabaseId, Sequence, StreamId, obeys};
use windlass_batch::{Cause, Rows, Verdict};
use windlass_catalog::{Catalog, Database, Shard};
use windlass_stream::{Batch, Content, Sender};

use crate::piece::Piece;
use crate::progress::{Headway, Obstacle, Progress};
use crate::receiver::Shared;

/// A first copy sent this close to the deadline would mostly turn a clean failure into an unknown one.
const LAST_CALL: Duration = Duration::from_millis(150);
/// The same for a home that has a queue.
const LAST_CALL_BEHIND_QUEUE: Duration = Duration::from_secs(1);

/// The most rows in flight for one request. They are copied into a message and again into a slot, and a writer can
/// push back only between batches.
const SLICE_BYTES: usize = 8 << 20;

/// Rows whose IDs were live at `stamp`.
pub(crate) struct Parcel {
    pub database: DatabaseId,
    pub stamp: Sequence,
    pub rows: Rows,
}

/// Whether the sender may write there by a catalog.
pub(crate) type Allowed<'a> = &'a (dyn Fn(&Catalog) -> bool + Sync);

pub(crate) enum Delivered {
    Saved,
    /// Something was dropped. The rows at these places, in order, left nothing behind and must be resolved again. The
    /// others are saved.
    Stale(Vec<u32>),
    /// Some rows may or may not be saved, and nobody can tell.
    InDoubt,
}

/// What one round leaves to do.
#[derive(Default)]
struct Left {
    /// Not saved, and to be routed again. No two of these share a series, so their order does not matter.
    refused: Vec<Piece>,
    /// Not saved, and to be resolved again.
    stale: Vec<u32>,
    in_doubt: bool,
    /// The newest catalog that a refusal referred to.
    sequence: Sequence,
}

/// The rows of one request for some shards.
type Load<'a> = Vec<(&'a Shard, Piece)>;

/// Sends until every row is saved, stale or in doubt. Never gives up.
pub(crate) async fn deliver(
    shared: &Shared,
    mut parcel: Parcel,
    is_allowed: Allowed<'_>,
    progress: &Progress,
) -> Delivered {
    let (count, mut sent) = (parcel.rows.len(), 0);
    // One after another, so that a later line still wins.
    while sent < count {
        let slice = Piece::new(parcel.rows.take_front(SLICE_BYTES), sent);
        sent += slice.rows.len();
        match deliver_slice(shared, &parcel, slice, is_allowed, progress).await {
            Delivered::Saved => progress.note_headway(Headway::Saved(sent)),
            Delivered::Stale(places) => {
                return Delivered::Stale(places.into_iter().chain(sent as u32..count as u32).collect());
            }
            Delivered::InDoubt => return Delivered::InDoubt,
        }
    }
    Delivered::Saved
}

async fn deliver_slice(
    shared: &Shared,
    parcel: &Parcel,
    slice: Piece,
    is_allowed: Allowed<'_>,
    progress: &Progress,
) -> Delivered {
    let (mut pending, mut stale, mut last_call) = (vec![slice], Vec::new(), LAST_CALL);
    loop {
        if progress.is_too_late(last_call) {
            std::future::pending::<()>().await;
        }
        let (catalog, began) = (shared.log.current(), Instant::now());
        let left = round(shared, &catalog, parcel, pending, is_allowed, progress).await;
        stale.extend(left.stale);
        let has_premise = progress.premise.is_some() || progress.author.in_doubt_since().is_some();
        let has_lost_premise = has_premise && !(left.refused.is_empty() && stale.is_empty());
        if left.in_doubt || has_lost_premise {
            return Delivered::InDoubt;
        }
        if left.refused.is_empty() {
            if stale.is_empty() {
                return Delivered::Saved;
            }
            let _ = shared.log.catch_up(left.sequence).await;
            stale.sort_unstable();
            progress.note(Obstacle::Dropped);
            return Delivered::Stale(stale);
        }
        // A writer that cannot reach the store takes a second to refuse, and would take as long again.
        let refused_slowly =
            !progress.is_exposed() && catalog.topology_sequence() == shared.log.current().topology_sequence();
        last_call = LAST_CALL + if refused_slowly { began.elapsed() } else { Duration::ZERO };
        shared.counters.retries.inc();
        pending = left.refused;
        Box::pin(pause(shared, &catalog, left.sequence, progress)).await;
    }
}

async fn round(
    shared: &Shared,
    catalog: &Catalog,
    parcel: &Parcel,
    pieces: Vec<Piece>,
    is_allowed: Allowed<'_>,
    progress: &Progress,
) -> Left {
    let rows = pieces.iter().flat_map(|piece| piece.rows.iter());
    if progress.must_resolve_again(catalog, parcel.database, parcel.stamp, rows) {
        return Left {
            stale: pieces.into_iter().flat_map(|piece| piece.places).collect(),
            ..Left::default()
        };
    }
    let database = catalog.database(parcel.database).expect("it was not dropped");
    let (mut left, mut loads) = (Left::default(), BTreeMap::<StreamId, Load<'_>>::new());
    for (shard, piece) in pieces.into_iter().flat_map(|piece| by_shard(database, piece)) {
        match catalog.route(shard) {
            Some(route) => loads.entry(route.stream).or_default().push((shard, piece)),
            None => {
                progress.note(Obstacle::NoStream);
                left.refused.push(piece);
            }
        }
    }
    let sends =
        loads.into_iter().map(|(stream, load)| append(shared, catalog, stream, load, is_allowed, progress));
    for each in join_all(sends).await {
        left.refused.extend(each.refused);
        left.stale.extend(each.stale);
        (left.in_doubt, left.sequence) = (left.in_doubt | each.in_doubt, left.sequence.max(each.sequence));
    }
    left
}

async fn append(
    shared: &Shared,
    catalog: &Catalog,
    stream: StreamId,
    load: Load<'_>,
    is_allowed: Allowed<'_>,
    progress: &Progress,
) -> Left {
    let content = Content::Rows(load.iter().map(|(shard, piece)| (shard.range, &piece.rows)).collect());
    let batch = Batch { database: load[0].0.database, content };
    let (verdict, sequence) = send(shared, catalog, stream, batch, is_allowed, progress).await;
    let mut left = Left { sequence, ..Left::default() };
    match verdict {
        Verdict::Saved => {}
        Verdict::Unknown(_) if obeys("A batch in doubt is never sent again") => left.in_doubt = true,
        Verdict::Refused(cause) | Verdict::Unknown(cause) => {
            progress.withdraw(1);
            load.into_iter().for_each(|(_, piece)| left.refuse(piece, cause, progress));
        }
    }
    left
}

/// Sends a batch under a new ID when its turn has come, and waits for the verdict. It counts as exposed from then on.
pub(crate) async fn send(
    shared: &Shared,
    catalog: &Catalog,
    stream: StreamId,
    batch: Batch<'_>,
    is_allowed: Allowed<'_>,
    progress: &Progress,
) -> (Verdict, Sequence) {
    let refuse = |cause, sequence| {
        progress.expose(1);
        (Verdict::Refused(cause), sequence)
    };
    let Some(routed) = catalog.stream(stream) else { return refuse(Cause::Moved, catalog.sequence()) };
    progress.note_wait_for_turn();
    let turn = shared.streams.turn(catalog, routed, &batch, progress.author.is_backlog).await;
    if progress.is_too_late(if turn.is_behind_queue { LAST_CALL_BEHIND_QUEUE } else { LAST_CALL }) {
        drop(turn);
        return std::future::pending().await;
    }
    // Its token may have been revoked while it waited for its turn, or for a writer that takes it.
    let newest = shared.log.current();
    if !is_allowed(&newest) {
        return refuse(Cause::Stale, newest.sequence());
    }
    if newest.stream(stream).is_none_or(|it| it.current().number != routed.current().number) {
        return refuse(Cause::Moved, newest.sequence());
    }
    drop(newest);
    let ticket = shared.tickets.issue();
    let sender = Sender {
        turn,
        id: ticket.id,
        low_water: shared.tickets.low_water(),
        waited: progress.waited(),
        premise: progress.premise.clone(),
        author: progress.author.clone(),
    };
    progress.note(Obstacle::WriterSilent);
    progress.expose(1);
    shared.streams.append(catalog, stream, batch, sender).await
}

impl Left {
    /// Notes rows that were not saved, and never will be under the ID that they had.
    fn refuse(&mut self, piece: Piece, cause: Cause, progress: &Progress) {
        progress.note(match cause {
            Cause::Moved => Obstacle::NoOwner,
            Cause::Stale => return self.stale.extend(piece.places),
            Cause::Overloaded => Obstacle::OwnerOverloaded,
            Cause::Store => Obstacle::Store,
            Cause::Damaged => Obstacle::Damaged,
        });
        self.refused.push(piece);
    }
}

/// Waits until the next try is worth making: the topology has changed, or some time has passed. A refusal referred to
/// the catalog at `sequence`.
pub(crate) async fn pause(shared: &Shared, routed_by: &Catalog, sequence: Sequence, progress: &Progress) {
    let log = &shared.log;
    let news = async {
        let _ =
            if sequence > routed_by.sequence() { log.catch_up(sequence).await } else { log.fresh().await };
        std::future::pending().await
    };
    let mut topology = log.subscribe_topology();
    let is_newer = |catalog: &Arc<Catalog>| catalog.topology_sequence() > routed_by.topology_sequence();
    let either = async {
        tokio::select! { biased; true = async { topology.wait_for(is_newer).await.is_ok() } => {}, () = news => {} }
    };
    let _ = timeout(progress.next_pause(&shared.env), either).await;
}

/// Most databases have one shard, and most tables lie in one, so few rows are hashed.
pub(crate) fn by_shard(database: &Database, piece: Piece) -> Vec<(&Shard, Piece)> {
    if let [only] = database.shards() {
        return vec![(only, piece)];
    }
    let mut last = (None, &[][..]);
    let divided = piece.divide(|row| {
        if last.0 != Some(row.table()) {
            last = (Some(row.table()), database.shards_of_table(row.table()));
        }
        if let [only] = last.1 { only } else { database.shard_of(row.table(), row.key()) }.range.start
    });
    divided.into_iter().map(|(start, piece)| (&**database.shard_at(start), piece)).collect()
}
