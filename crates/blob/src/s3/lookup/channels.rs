//! The connections to the replicas of the catalog's group: opening them, and matching replies to questions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, SinkExt, StreamExt};
use reqwest::{StatusCode, Upgraded};
use tokio::time::{Instant, timeout};

use super::wire::{self, Frames, Reply, Role, Standing};
use crate::s3::endpoints::Endpoints;
use crate::s3::{CHALLENGE_HEADER, Identity};

const REPLICAS: usize = 3;
const OPENING_TIMEOUT: Duration = Duration::from_secs(2);

/// How long an endpoint is left alone that could not be reached; that does not take lookups, as an older
/// binary does not; and that holds no replica of the catalog.
const REST_UNREACHABLE: Duration = Duration::from_millis(250);
const REST_UNWILLING: Duration = Duration::from_secs(3);
const REST_UNINVOLVED: Duration = Duration::from_secs(60);

/// A channel that owes a reply and sends nothing for this long is closed.
const SILENCE: Duration = Duration::from_millis(750);
/// The same for a leader in whose place another has been elected.
const SILENCE_OF_REPLACED: Duration = Duration::from_millis(100);

/// What it takes to open a channel.
#[derive(Clone)]
pub struct Dialer {
    pub endpoints: Arc<Endpoints>,
    pub identities: Arc<[Identity]>,
}

impl Dialer {
    /// Fails with the time to wait before trying again.
    async fn dial(&self, endpoint: usize) -> Result<Channel, Duration> {
        for identity in self.identities.iter() {
            match self.dial_as(identity, endpoint).await {
                Err(REST_UNWILLING) => {}
                dialed => return dialed,
            }
        }
        Err(REST_UNWILLING)
    }

    async fn dial_as(&self, identity: &Identity, endpoint: usize) -> Result<Channel, Duration> {
        let response = self.endpoints.upgrade(endpoint, wire::PATH, wire::PROTOCOL).await;
        let response =
            response.map_err(|fault| if fault.is_silence() { REST_UNREACHABLE } else { REST_UNWILLING })?;
        if response.status() == StatusCode::MISDIRECTED_REQUEST {
            return Err(REST_UNINVOLVED);
        }
        let challenge = response.headers().get(CHALLENGE_HEADER).ok_or(REST_UNWILLING)?;
        let (proof, is_keyed) =
            (identity.proof(challenge.as_bytes()), self.endpoints.is_keyed(endpoint, &response));
        let mut frames = wire::frames(response.upgrade().await.map_err(|_| REST_UNWILLING)?);
        frames.send(proof).await.map_err(|_| REST_UNREACHABLE)?;
        let reply = frames.next().await.and_then(|frame| Reply::decode(&frame.ok()?).ok());
        let standing = reply.ok_or(REST_UNWILLING)?.standing;
        // One process among several that takes itself for a whole store would be believed with no confirmer.
        if standing.role == Role::Sole && self.endpoints.count() > 1 {
            return Err(REST_UNWILLING);
        }
        Ok(Channel {
            endpoint,
            is_keyed,
            standing,
            frames,
            owed: VecDeque::new(),
            quiet_since: Instant::now(),
        })
    }
}

pub struct Channel {
    pub endpoint: usize,
    /// As of its latest reply, which is good only for choosing whom to ask.
    pub standing: Standing,
    is_keyed: bool,
    frames: Frames<Upgraded>,
    /// The rounds that it has been asked about and has not answered, oldest first.
    pub owed: VecDeque<u64>,
    /// When it last replied or, if later, came to owe a reply.
    quiet_since: Instant,
}

impl Channel {
    /// The frame leaves at the next poll.
    pub fn ask(&mut self, round: u64, frame: Bytes) {
        if self.owed.is_empty() {
            self.quiet_since = Instant::now();
        }
        self.owed.push_back(round);
        self.frames.start_send_unpin(frame).expect("gets and their keys are bounded to fit a frame");
    }

    /// `None` once the channel is of no more use.
    fn poll_reply(&mut self, cx: &mut Context<'_>) -> Poll<Option<(u64, Reply)>> {
        if matches!(SinkExt::<Bytes>::poll_flush_unpin(&mut self.frames, cx), Poll::Ready(Err(_))) {
            return Poll::Ready(None);
        }
        self.frames.poll_next_unpin(cx).map(|frame| {
            let reply = Reply::decode(&frame?.ok()?).ok()?;
            (self.standing, self.quiet_since) = (reply.standing, Instant::now());
            Some((self.owed.pop_front()?, reply))
        })
    }
}

pub struct Channels {
    dialer: Dialer,
    pub open: Vec<Channel>,
    opening: FuturesUnordered<BoxFuture<'static, (usize, Result<Channel, Duration>)>>,
    /// For each endpoint that is neither open nor opening, when it may be dialed.
    dial_at: Vec<Option<Instant>>,
}

impl Channels {
    pub fn new(dialer: Dialer) -> Self {
        let dial_at = vec![Some(Instant::now()); dialer.endpoints.count()];
        Self { dialer, open: Vec::new(), opening: FuturesUnordered::new(), dial_at }
    }

    /// Dials the endpoints that have rested, if a replica is missing. A channel that could now be encrypted is
    /// replaced.
    pub fn replenish(&mut self) {
        let is_outdated = |it: &Channel| {
            it.owed.is_empty() && !self.dialer.endpoints.way(it.endpoint).is_still(it.is_keyed)
        };
        if let Some(at) = self.open.iter().position(is_outdated) {
            self.close(at);
        }
        if self.open.len() >= REPLICAS {
            return;
        }
        let now = Instant::now();
        for (endpoint, due) in self.dial_at.iter_mut().enumerate() {
            if due.take_if(|due| *due <= now).is_some() {
                let dialer = self.dialer.clone();
                let dial = async move { timeout(OPENING_TIMEOUT, dialer.dial(endpoint)).await };
                self.opening
                    .push(dial.map(move |it| (endpoint, it.unwrap_or(Err(REST_UNREACHABLE)))).boxed());
            }
        }
    }

    pub fn is_lossy(&self, channel: &Channel) -> bool {
        self.dialer.endpoints.is_lossy(channel.endpoint)
    }

    /// Closes the silent channels, and turns S3 requests away from their endpoints too.
    pub fn close_silent(&mut self) {
        let newest = self.open.iter().filter(|it| it.standing.leads()).map(|it| it.standing.ballot).max();
        let silent = |channel: &Channel| {
            let is_replaced = channel.standing.leads() && Some(channel.standing.ballot) < newest;
            let allowed = if is_replaced { SILENCE_OF_REPLACED } else { SILENCE };
            !channel.owed.is_empty() && channel.quiet_since.elapsed() >= allowed
        };
        while let Some(at) = self.open.iter().position(silent) {
            self.dialer.endpoints.routes.lock().failed(self.open[at].endpoint);
            self.close(at);
        }
    }

    fn close(&mut self, at: usize) {
        self.dial_at[self.open.remove(at).endpoint] = Some(Instant::now() + REST_UNREACHABLE);
    }

    /// Sends what has been asked, as far as that takes no waiting. The next poll sees to the rest, and to errors.
    pub fn flush(&mut self) {
        for channel in &mut self.open {
            _ = SinkExt::<Bytes>::flush(&mut channel.frames).now_or_never();
        }
    }

    /// Sends what has been asked, and gives the next reply with its round, or `None` when a channel has closed.
    pub fn poll_reply(&mut self, cx: &mut Context<'_>) -> Poll<Option<(u64, Reply)>> {
        while let Poll::Ready(Some((endpoint, dialed))) = self.opening.poll_next_unpin(cx) {
            match dialed {
                Ok(channel) => self.open.push(channel),
                Err(rest) => self.dial_at[endpoint] = Some(Instant::now() + rest),
            }
        }
        for at in 0..self.open.len() {
            if let Poll::Ready(reply) = self.open[at].poll_reply(cx) {
                if reply.is_none() {
                    self.close(at);
                }
                return Poll::Ready(reply);
            }
        }
        Poll::Pending
    }
}
