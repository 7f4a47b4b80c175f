//! Giving a stream up when its writer cannot use a store that works for others.
//!
//! Such a writer answers pings, so nobody would seal it, and it cannot end its own generation with slots in flight. It
//! asks peers to try the store, and one that succeeds to seal it. When the fault is the store's, none succeeds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::time::{sleep, timeout};
use windlass_base::{Backoff, Incarnation, StreamId, insist};
use windlass_catalog::wire::Wire;

use super::Writer;
use crate::link::{HELPERS, ask};
use crate::message::{Ask, Reply};
use crate::slot::{SlotId, directory};
use crate::streams::Node;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A writer is stuck at this many looks in a row. They are counted, so that a pause of the process is not blamed on the
/// store. After a recent seal it takes four times as many, since that seal has not helped.
const STUCK_LOOKS: u32 = 6;
/// More than a store that is full still takes, and than any packet holds.
const TRIAL_BYTES: usize = 512 << 10;
const TRIAL_PATIENCE: Duration = Duration::from_secs(1);
/// An outage that has just ended for the peer gets this long to end for the writer.
const BETWEEN_TRIALS: Duration = Duration::from_millis(1500);
const SEAL_PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

impl Writer {
    /// Runs until the generation ends.
    pub(super) async fn seek_relief_when_stuck(&self) {
        loop {
            let settled = self.settled();
            let is_stuck = || {
                self.settled() == settled
                    && (self.intake.lock().next_slot > settled || self.node.bucket.silence() > LOOK_EVERY / 2)
            };
            let looks = STUCK_LOOKS * if self.node.links.follows_recent_seal(self.stream.id) { 4 } else { 1 };
            let mut looked = 0;
            while looked < looks && is_stuck() {
                sleep(LOOK_EVERY).await;
                looked += 1;
            }
            let (mut backoff, mut turn) = (Backoff::new(LOOK_EVERY / 4, LONGEST_PAUSE), 0);
            while looked == looks && is_stuck() {
                if let Some(peer) = self.find_peer_with_store(turn).await {
                    sleep(BETWEEN_TRIALS).await;
                    if is_stuck() && self.has_store(peer).await && is_stuck() {
                        tracing::warn!(stream = %self.stream.id, %peer, "the store fails this writer alone; giving the stream up");
                        self.node.env.spawn(self.node.clone().stand_back(self.stream.id));
                        self.request(peer, Ask::Relieve { settled }, SEAL_PATIENCE).await;
                    }
                }
                sleep(backoff.next_pause(&self.env)).await;
                turn += 1;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Asks the next few of the other members.
    async fn find_peer_with_store(&self, turn: usize) -> Option<Incarnation> {
        let catalog = self.node.log.current();
        let mut peers: Vec<_> = catalog.possible_writers().iter().map(|member| member.incarnation).collect();
        peers.retain(|&peer| peer != self.node.me);
        let asked = peers.chunks(HELPERS).cycle().nth(turn)?;
        let attempt = |&peer| async move { self.has_store(peer).await.then_some(peer) };
        let mut answers: FuturesOrdered<_> = asked.iter().map(attempt).collect();
        loop {
            if let found @ Some(_) = answers.next().await? {
                return found;
            }
        }
    }

    pub(super) async fn has_store(&self, peer: Incarnation) -> bool {
        let reply = self.request(peer, Ask::TryStore, TRIAL_PATIENCE + LOOK_EVERY).await;
        matches!(reply.as_deref().map(Reply::decode), Some(Ok(Reply::Alive { .. })))
    }

    pub(super) async fn request(
        &self,
        peer: Incarnation,
        what: Ask<'_>,
        patience: Duration,
    ) -> Option<Bytes> {
        let catalog = self.node.log.current();
        let request = ask(&catalog, &self.stream, what, 0);
        timeout(patience, self.node.send_to(&catalog, peer, request)).await.ok()?.ok()
    }
}

impl Node {
    /// Has this node passed over as a writer, until the store works for it again.
    async fn stand_back(self: Arc<Self>, stream: StreamId) {
        let Ok(_alone) = self.standing_back.try_lock() else { return };
        let say = async |is_unfit| {
            self.log.commit(self.log.current().note_unfit_writer(self.me, is_unfit)).await.is_ok()
        };
        let mut has_said = false;
        loop {
            has_said = has_said || say(true).await;
            sleep(self.env.jitter(LONGEST_PAUSE)).await;
            if self.store_works(stream).await && say(false).await {
                return;
            }
        }
    }

    /// Whether this node can promptly put a large object, and read where the stream's slots are.
    pub async fn store_works(&self, stream: StreamId) -> bool {
        // Always the same key, since a put that was given up can land after its deletion.
        let (key, folder) = (format!("cluster/trial-{:016x}", self.me.0), directory(stream));
        let last = SlotId { stream, generation: u64::MAX, slot: 0 }.key();
        let trial = async {
            futures::try_join!(
                self.bucket.put(&key, vec![0; TRIAL_BYTES].into()),
                self.bucket.list(&folder, Some(&last))
            )
        };
        let works = matches!(timeout(TRIAL_PATIENCE, trial).await, Ok(Ok(_)));
        let (env, bucket) = (self.env.clone(), self.bucket.clone());
        self.env.spawn(async move { insist(&env, "delete a trial object", || bucket.delete(&key)).await });
        works
    }
}
