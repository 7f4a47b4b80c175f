//! Rows that would fell every owner in turn.
//!
//! A batch is acknowledged before anybody applies it, and is never skipped. So if a bug makes applying or flushing it
//! fail, its shard is *set aside*: its queries fail and name the slot, its writes are refused, and its rows stay in
//! the stream for an owner that can apply them. The node and its other shards go on.
//!
//! A panic is caught where it happens. What cannot be caught, such as an abort for want of memory, shows as claims with
//! no flush between them. Such a tenure is *on probation* until it has flushed, and has its rows tried in a [`Sandbox`] first.

use std::any::Any;
use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use windlass_base::{ClusterId, DecodeError, Env, Sequence, StreamId, StreamPosition};
use windlass_batch::Packed;
use windlass_catalog::wire::Wire;
use windlass_files::STREAMED;
use windlass_files::layout::manifest_key;
use windlass_files::{Damage, Fault, Fenced};
use windlass_segment::{Engine, Memtable};
use windlass_stream::Piece;
use windlass_stream::slot::SlotId;

use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::view::{Contents, View};

/// A tenure is on probation if this many claims, its own included, have had no flush after them.
pub(crate) const SUSPICIOUS_CLAIMS: u32 = 2;

/// A place in which rows can be tried with no harm to this process.
pub trait Sandbox: Debug + Send + Sync {
    /// Runs [`try_rows`] on `input`, and says how that ended if it did not return.
    fn run(&self, input: Bytes) -> BoxFuture<'_, Result<(), String>>;
}

/// Applies and flushes the rows that a [`Sandbox`] was given, and stores nothing.
pub async fn try_rows(env: &Env, input: Bytes) -> Result<(), DecodeError> {
    let memtable = Memtable::default();
    for (stamp, rows) in Vec::<(Sequence, &[u8])>::decode(&input)? {
        memtable.append_packed(STREAMED, stamp, &Packed::decode(input.slice_ref(rows))?, |_| {});
    }
    let engine = Engine::new(env.clone(), ClusterId(0), 0);
    let mut flush = engine.flush(vec![memtable.snapshot()], Arc::new(|_| Some(windlass_batch::Places::ALL)));
    while flush.next().await.is_some() {}
    Ok(())
}

/// The first slot that the sandbox does not survive together with those before it, and what happened.
async fn first_fatal(sandbox: &dyn Sandbox, pieces: &[Piece]) -> Option<(u64, String)> {
    let input = |count: usize| {
        let rows = pieces[..count].iter().map(|piece| (piece.stamp, &piece.rows.as_bytes()[..]));
        Bytes::from(rows.collect::<Vec<_>>().encode())
    };
    let (mut sound, mut fatal) = (0, pieces.len());
    let mut how = sandbox.run(input(fatal)).await.err()?;
    while sound + 1 < fatal {
        let middle = sound.midpoint(fatal);
        match sandbox.run(input(middle)).await {
            Ok(()) => sound = middle,
            Err(ending) => (fatal, how) = (middle, ending),
        }
    }
    // Once more, since the sandbox may have been killed for no fault of the rows.
    sandbox.run(input(fatal)).await.err().map(|_| (pieces[fatal - 1].slot, how))
}

/// Runs `work` on the rows of a slot, and sets the shard aside if that panics.
pub(super) fn guard_apply(
    owner: &Owner,
    view: &View,
    at: StreamPosition,
    work: impl FnOnce(&mut Contents),
) -> Result<(), Damage> {
    let contents = &mut *view.contents.lock();
    if contents.poison.is_none()
        && let Err(panic) = catch_unwind(AssertUnwindSafe(|| work(contents)))
    {
        set_aside(owner, view, contents, at, message(&*panic));
    }
    contents.poison.clone().map_or(Ok(()), Err)
}

/// The same for the writing of segments. It is not known which rows are to blame, so the first unflushed slot is named.
pub(crate) async fn guard_flush<T>(
    owner: &Owner,
    tenure: &Tenure,
    work: impl Future<Output = T>,
) -> Result<T, Fenced> {
    AssertUnwindSafe(work).catch_unwind().await.map_err(|panic| {
        let contents = &mut *tenure.contents.lock();
        let how = format!("in it or a later one, when flushed: {}", message(&*panic));
        set_aside(owner, tenure, contents, contents.places.flushed(), how);
        Fenced
    })
}

/// Tries the rows of a tenure on probation, and sets the shard aside if they are fatal.
pub(super) async fn screen(owner: &Owner, view: &View, stream: StreamId, pieces: &[Piece]) {
    let is_due = view.contents.lock().is_on_probation && pieces.iter().any(|piece| !piece.rows.is_empty());
    if let Some(sandbox) = owner.config.sandbox.as_deref().filter(|_| is_due) {
        owner
            .env
            .metrics()
            .counter("row_trials", "Times that rows were tried in a sandbox before they were applied")
            .inc();
        match first_fatal(sandbox, pieces).await {
            Some((slot, how)) => {
                set_aside(owner, view, &mut view.contents.lock(), StreamPosition { stream, slot }, how);
            }
            None => view.flush_wanted.notify_one(),
        }
    }
}

fn set_aside(owner: &Owner, view: &View, contents: &mut Contents, at: StreamPosition, how: String) {
    let key = match owner.log.current().stream(at.stream) {
        Some(stream) => SlotId::of(stream, at.slot.max(stream.floor)).key(),
        None => manifest_key(view.shard.database, view.shard.id),
    };
    view.damaged(owner, contents.poison.get_or_insert(Damage { key, fault: Fault::Poison(how) }).clone());
}

fn message(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    text.unwrap_or("a panic").to_owned()
}
