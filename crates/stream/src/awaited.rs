//! Which of its batches a receiver still waits for, and how a writer asks it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use windlass_base::{HashSet, Incarnation, StreamId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Member};

use crate::message::{Ask, Reply, Request, bytes_of};
use crate::streams::Node;

/// How long a receiver may take to say. Later slots wait meanwhile.
const PATIENCE: Duration = Duration::from_millis(250);
/// The releases that have streams, and do not know the question. Their batches count as awaited, since refusals would
/// fail their racing overwrites during a roll.
const CANNOT_SAY: [&str; 2] = ["0.4.", "0.5."];

/// The IDs of the batches whose clients have had no answer, and have not been seen to go.
#[derive(Default)]
pub(crate) struct Awaited(Mutex<HashSet<u64>>);

/// Keeps an ID awaited until it is dropped.
pub(crate) struct Wait<'a>(&'a Awaited, u64);

impl Awaited {
    pub fn enter(&self, id: u64) -> Wait<'_> {
        self.0.lock().insert(id);
        Wait(self, id)
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Node {
    /// Answers [`Ask::Awaited`].
    pub fn awaited_of(&self, receiver: Incarnation, mut ids: Vec<u64>) -> Reply<'static> {
        let awaited = self.awaited.0.lock();
        ids.retain(|id| receiver == self.me && awaited.contains(id));
        Reply::Awaited(ids)
    }

    /// Those of a receiver's batches that it was waiting for at some moment during the call. None if it is silent.
    pub async fn ask_awaited(
        &self,
        catalog: &Catalog,
        (stream, generation): (StreamId, u64),
        receiver: Incarnation,
        ids: Vec<u64>,
    ) -> Vec<u64> {
        let is_old =
            |member: &Arc<Member>| CANNOT_SAY.iter().any(|release| member.version.starts_with(release));
        if catalog.member(receiver).is_some_and(is_old) {
            return ids;
        }
        let ask = Ask::Awaited { receiver, ids };
        let request = bytes_of(&Request { stream, generation, sequence: catalog.sequence(), ask }, 0);
        let reply = timeout(PATIENCE, self.send_to(catalog, receiver, request)).await;
        match Reply::decode(&reply.ok().and_then(Result::ok).unwrap_or_default()) {
            Ok(Reply::Awaited(ids)) => ids,
            _ => Vec::new(),
        }
    }
}
