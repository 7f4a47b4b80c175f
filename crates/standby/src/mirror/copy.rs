//! Bringing objects over. The leader deals them out in batches, and each of its nodes fetches from one of the primary's.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_blob::pairing::SEGMENTS;
use windlass_cuts::keys::Kept;

use super::Mirror;
use super::room::PLACEHOLDER;
use crate::cut::REQUESTS_AT_ONCE;
use crate::head::Seat;
use crate::message::{Request, contents};
use crate::{Result, unavailable};

const BATCH_BYTES: u64 = 4 << 20;
const BATCH_KEYS: usize = 64;
/// In flight for each node. That keeps a connection's window full over a long link.
const BATCHES_PER_NODE: usize = 3;
/// How many pairs of nodes try a batch.
const TRIES: usize = 3;
/// The longest that one reply may take. A node that stops answering is given up much sooner.
pub(super) const TRANSFER_PATIENCE: Duration = Duration::from_secs(300);

/// A key, and about how many bytes it has.
pub(super) type Wanted = (String, u64);

/// Whether it belongs in the segment store, as a reel does too.
pub(crate) fn is_segment(key: &str) -> bool {
    key.starts_with(SEGMENTS) || matches!(Kept::parse(key), Some((_, Kept::Reel(_))))
}

impl Mirror {
    /// Tells `stored` of each key once this site has it, and returns those that the primary no longer has.
    pub(super) async fn copy(
        &self,
        wanted: Vec<Wanted>,
        stored: &mut (dyn FnMut(String) + Send),
    ) -> Result<Vec<String>> {
        let (first, nodes) = (self.env.random() as u32 as usize, self.standing(|it| it.seats.len()).max(1));
        let copies =
            batches(wanted).into_iter().enumerate().map(|(at, keys)| self.copy_batch(first + at, keys));
        let mut copies = stream::iter(Vec::from_iter(copies)).buffer_unordered(BATCHES_PER_NODE * nodes);
        let mut all_gone = Vec::new();
        while let Some((keys, gone)) = copies.try_next().await? {
            keys.into_iter().filter(|key| !gone.contains(key)).for_each(&mut *stored);
            all_gone.extend(gone);
        }
        Ok(all_gone)
    }

    /// Returns its keys, and those of them that are gone.
    async fn copy_batch(&self, turn: usize, keys: Vec<String>) -> Result<(Vec<String>, Vec<String>)> {
        let mut failure = unavailable("no node is known at one of the sites");
        for turn in turn..turn + TRIES {
            let pair = self.standing(|it| {
                let is_able =
                    |it: &&Seat| it.is_up && (it.run == self.run || self.reserve.load(Relaxed) == 0);
                let (up, sources) = (Vec::from_iter(it.seats.iter().filter(is_able)), &it.source.addresses);
                // Each node goes through all the sources, so that every connection carries a share.
                let from = (turn % up.len().max(1) + turn / up.len().max(1)).checked_rem(sources.len())?;
                Some((up[turn.checked_rem(up.len())?].node.info.peer_address.clone(), sources[from].clone()))
            });
            let Some((worker, from)) = pair else { break };
            match self.call_patiently(&worker, &Request::Copy { from, keys: keys.clone() }).await {
                Ok(reply) => return Ok((keys, contents!(reply, Gone)?)),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// One node's share. Returns the keys that are gone.
    pub(super) async fn fetch_and_store(&self, from: &str, keys: Vec<String>) -> Result<Vec<String>> {
        let _turn = self.site.transfers.acquire().await;
        let are_here = try_join_all(keys.iter().map(|key| self.has_segment(key))).await?;
        let mut keys: Vec<_> = keys.into_iter().zip(are_here).filter(|it| !it.1).map(|it| it.0).collect();
        let mut gone = Vec::new();
        while !keys.is_empty() {
            let bodies =
                contents!(self.call_patiently(from, &Request::Objects(keys.clone())).await?, Objects)?;
            let mut puts = Vec::new();
            for (key, body) in keys.drain(..bodies.len().min(keys.len())).zip(bodies) {
                match body {
                    Some(body) => puts.push(self.store(key, body)),
                    None => gone.push(key),
                }
            }
            stream::iter(puts).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(gone)
    }

    /// A segment's key has a random part. Any other may hold something from a history that this site has left.
    async fn has_segment(&self, key: &str) -> Result<bool> {
        let start = self.site.bucket.segments().get_range(key, 0..PLACEHOLDER.len() as u64 + 1);
        Ok(is_segment(key) && start.await?.is_some_and(|it| it != PLACEHOLDER))
    }

    pub(super) async fn store(&self, key: String, body: Bytes) -> Result<()> {
        let bucket = &self.site.bucket;
        if let Some(fault) = self.fault_in(&key, body.clone()).await {
            return Err(unavailable(format!(
                "{key} is damaged at the primary ({fault}); run `windlass repair` there"
            )));
        }
        self.env
            .metrics()
            .counter("standby_copied_bytes", "Bytes of objects copied from the primary")
            .inc_by(body.len() as u64);
        match is_segment(&key) && bucket.segments().are_tiered() {
            true => Ok(bucket.segments().put(&key, body).await?),
            false => self.put(&key, body).await,
        }
    }
}

fn batches(wanted: Vec<Wanted>) -> Vec<Vec<String>> {
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for (key, size) in wanted {
        bytes += size;
        match batches.last_mut().filter(|last| last.len() < BATCH_KEYS && bytes <= BATCH_BYTES) {
            Some(last) => last.push(key),
            None => {
                batches.push(vec![key]);
                bytes = size;
            }
        }
    }
    batches
}
