//! Which of its batches a receiver still waits for, and how a writer asks it.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use windlass_base::{HashMap, Incarnation, StreamId};
use windlass_batch::Packed;
use windlass_catalog::Catalog;
use windlass_catalog::wire::Wire;
use windlass_peer::CallError;

use crate::Presence;
use crate::config::{MAX_QUEUED, QUIET};
use crate::message::{Ask, Reply, Request, bytes_of};
use crate::streams::Node;

/// Through how many peers a silent receiver is asked.
const HELPERS: usize = 3;
/// How long a receiver may take to say. Later slots wait meanwhile. A batch that is sent again gets longer, as its
/// link may be slow.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);

/// The IDs of the batches whose clients have had no answer, and have not been seen to go. One that goes to a writer
/// on this node has its rows here until that takes them, and so need not check them.
#[derive(Default)]
pub(crate) struct Awaited(Mutex<HashMap<u64, Entry>>);

type Entry = (Option<Presence>, Vec<Packed>);

/// Keeps an ID awaited until it is dropped.
pub(crate) struct Wait<'a>(&'a Awaited, u64);

impl Awaited {
    pub fn enter(&self, id: u64, presence: Option<Presence>, rows: Vec<Packed>) -> Wait<'_> {
        self.0.lock().insert(id, (presence, rows));
        Wait(self, id)
    }

    pub fn take_rows(&self, id: u64) -> Vec<Packed> {
        self.0.lock().get_mut(&id).map(|(_, rows)| std::mem::take(rows)).unwrap_or_default()
    }

    fn of(&self, mut ids: Vec<u64>) -> Vec<u64> {
        let awaited = self.0.lock();
        ids.retain(|id| {
            awaited.get(id).is_some_and(|(presence, _)| presence.as_ref().is_none_or(Presence::waits))
        });
        ids
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Node {
    /// Answers [`Ask::Awaited`].
    pub fn awaited_of(&self, receiver: Incarnation, ids: Vec<u64>) -> Reply<'static> {
        Reply::Awaited(if receiver == self.me { self.awaited.of(ids) } else { Vec::new() })
    }

    /// Those of a receiver's batches that it was waiting for at some moment during the call. None if it is silent.
    /// `waited` is the longest that one of their clients had waited when its batch was sent.
    pub async fn ask_awaited(
        &self,
        catalog: &Catalog,
        (stream, generation): (StreamId, u64),
        receiver: Incarnation,
        ids: Vec<u64>,
        waited: Duration,
    ) -> Vec<u64> {
        let request = |ask| bytes_of(&Request { stream, generation, sequence: catalog.sequence(), ask }, 0);
        let question = request(Ask::Awaited { receiver, ids });
        let direct = async { awaited_in(self.send_to(catalog, receiver, question.clone()).await) };
        // The batch may have come through a peer, past a broken link.
        let through_peers = async {
            sleep(QUIET).await;
            let relay = request(Ask::Relay { to: receiver, request: &question });
            let peers = catalog.possible_writers().into_iter().map(|peer| peer.incarnation);
            let peers = peers.filter(|&it| it != self.me && it != receiver);
            let mut replies: FuturesUnordered<_> =
                peers.take(HELPERS).map(|peer| self.send_to(catalog, peer, relay.clone())).collect();
            while let Some(reply) = replies.next().await {
                if let Some(ids) = awaited_in(reply) {
                    return Some(ids);
                }
            }
            None
        };
        let first_answer = async {
            tokio::select! { biased; Some(ids) = direct => ids, Some(ids) = through_peers => ids, else => Vec::new() }
        };
        timeout((waited * 2).clamp(LEAST_PATIENCE, MAX_QUEUED), first_answer).await.unwrap_or_default()
    }
}

fn awaited_in(reply: Result<Bytes, CallError>) -> Option<Vec<u64>> {
    if let Ok(Reply::Awaited(ids)) = Reply::decode(&reply.ok()?) { Some(ids) } else { None }
}
