//! Puts and deletes on standing connections to `windlass store`, without HTTP.
//!
//! A channel carries one write at a time, and its caller sends and receives for itself. So no task stands
//! between a put and its socket, and a slow write holds up no other. What a channel cannot carry goes as an S3
//! request, so this needs nothing of an older store.

pub mod wire;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use reqwest::Upgraded;
use tokio::io::BufReader;
use tokio::time::{Instant, timeout};

use self::wire::{Channel, Outcome, Reply, Write};
use super::endpoints::{Endpoints, IDLE_TIMEOUT, STALL_TIMEOUT};
use super::{CHALLENGE_HEADER, Fault, Identity};

/// A reply is a few dozen bytes.
const READ_BUFFER_BYTES: usize = 256;

struct Open {
    channel: Channel<BufReader<Upgraded>>,
    is_keyed: bool,
    used_at: Instant,
}

pub(super) struct Writes {
    endpoints: Arc<Endpoints>,
    identities: Vec<Identity>,
    /// For each endpoint, its idle channels, oldest first. The lanes bound their number.
    idle: Vec<Mutex<VecDeque<Open>>>,
}

impl Writes {
    pub fn new(endpoints: Arc<Endpoints>, identities: Vec<Identity>) -> Self {
        Self { idle: (0..endpoints.count()).map(|_| Mutex::default()).collect(), endpoints, identities }
    }

    /// Sends a write about `key` to one endpoint. It is declined if that takes no channel from us.
    pub async fn send(&self, at: usize, key: &str, write: &Write, body: &[u8]) -> Result<Outcome, Fault> {
        if body.len() > wire::MAX_BODY_BYTES || !self.endpoints.takes_writes(at) {
            return Ok(Outcome::Declined);
        }
        let send = async {
            let channel = match self.take_idle(at) {
                Some(channel) => Some(channel),
                None => Box::pin(self.dial(at)).await?,
            };
            let Some(mut channel) = channel else { return Ok(Outcome::Declined) };
            let Reply { outcome, leader } = exchange(&mut channel, write, body)
                .await
                .map_err(|error| Fault::Silence(format!("{}: {error}", self.endpoints.url(at))))?;
            self.idle[at].lock().push_back(Open { used_at: Instant::now(), ..channel });
            self.endpoints.liveness.heard(at);
            self.endpoints.advise(key, leader.as_bytes());
            Ok(outcome)
        };
        let allowed = STALL_TIMEOUT + STALL_TIMEOUT * (body.len() >> 19) as u32;
        timeout(allowed, send).await.unwrap_or_else(|_| Err(self.endpoints.silence_of(at)))
    }

    fn take_idle(&self, at: usize) -> Option<Open> {
        let mut idle = self.idle[at].lock();
        while idle.pop_front_if(|open| open.used_at.elapsed() > IDLE_TIMEOUT).is_some() {}
        let is_fit =
            |open: &mut Open| self.endpoints.way(at).is_still(open.is_keyed) && open.channel.is_open();
        std::iter::from_fn(|| idle.pop_back()).find_map(|mut open| is_fit(&mut open).then_some(open))
    }

    async fn dial(&self, at: usize) -> Result<Option<Open>, Fault> {
        for identity in self.identities.chunks(1) {
            let response = self.endpoints.upgrade(at, wire::PATH, wire::PROTOCOL).await?;
            let Some(challenge) = response.headers().get(CHALLENGE_HEADER).cloned() else { break };
            let is_keyed = self.endpoints.is_keyed(at, &response);
            let Ok(stream) = response.upgrade().await else { break };
            let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
            let channel = Channel::new(stream, identity, challenge.as_bytes());
            let mut open = Open { channel, is_keyed, used_at: Instant::now() };
            if exchange(&mut open, &Write::Hello, &[]).await.is_ok() {
                return Ok(Some(open));
            }
        }
        Ok(None)
    }
}

async fn exchange(Open { channel, .. }: &mut Open, write: &Write, body: &[u8]) -> io::Result<Reply> {
    channel.send(&write.encode(), body).await?;
    Reply::decode(&channel.receive_head().await?.0).map_err(io::Error::other)
}
