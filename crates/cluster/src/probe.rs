//! Asking peers whether they are there, and answering them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;
use windlass_base::{DecodeError, Env, HashSet, Incarnation, Reader, Writer};
use windlass_blob::Bucket;
use windlass_catalog::Member;
use windlass_peer::{Address, Network, Service};

use crate::config::Timing;

/// The first byte of a ping. Another form needs another number, and a level.
const PING: u8 = 0;
/// The most addresses that one ping may ask a witness to try.
pub(crate) const MAX_ASKED: usize = 64;

/// Where a process stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    #[default]
    Outside,
    /// Its join may be in the log already, though it does not know its incarnation yet.
    Joining,
    Member(Incarnation),
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Ping {
    from: Standing,
    /// Addresses for the receiver to try on the sender's behalf.
    ask: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pong {
    standing: Standing,
    /// The store has stopped answering it.
    pub blind: bool,
    /// For each address asked, whether it answered.
    pub reached: Vec<bool>,
}

/// What came of pinging a member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Present(Pong),
    /// A later run answers at its address, which proves that the member is dead.
    Gone,
    Silent,
}

impl Answer {
    pub fn into_pong(self) -> Option<Pong> {
        match self {
            Self::Present(pong) => Some(pong),
            Self::Gone | Self::Silent => None,
        }
    }
}

/// Both ends of the probe service. It lives as long as the process, through every incarnation.
pub(crate) struct Prober {
    network: Arc<dyn Network>,
    bucket: Bucket,
    timing: Timing,
    standing: Mutex<Standing>,
    /// The members whose pings have arrived since [`Self::take_callers`].
    callers: Mutex<HashSet<Incarnation>>,
}

impl Prober {
    pub fn start(env: &Env, network: Arc<dyn Network>, bucket: Bucket, timing: Timing) -> Arc<Self> {
        let prober =
            Arc::new(Self { network, bucket, timing, standing: Mutex::default(), callers: Mutex::default() });
        let shared = Arc::downgrade(&prober);
        let handler = move |request: Bytes| {
            let prober = shared.upgrade();
            async move {
                match (prober, Ping::decode(&request)) {
                    (Some(prober), Ok(ping)) => prober.answer(ping).await.encode(),
                    _ => Bytes::new(),
                }
            }
        };
        prober.network.serve(env, Service::Probe, Arc::new(handler));
        prober
    }

    pub fn set_standing(&self, standing: Standing) {
        *self.standing.lock() = standing;
    }

    pub fn take_callers(&self) -> HashSet<Incarnation> {
        std::mem::take(&mut self.callers.lock())
    }

    /// Pings a member, asking it to try `ask` too. The member must have been read from the catalog
    /// before this call, or an answer from before its join could pass for proof of its death.
    pub async fn probe(&self, member: &Member, ask: &[Address], patience: Duration) -> Answer {
        match self.ping(&member.peer_address.as_str().into(), ask, patience).await {
            None => Answer::Silent,
            Some(pong) => match pong.standing {
                Standing::Joining => Answer::Present(pong),
                Standing::Member(incarnation) if incarnation == member.incarnation => Answer::Present(pong),
                Standing::Member(_) | Standing::Outside => Answer::Gone,
            },
        }
    }

    /// Whether any incarnation at all is running at an address.
    pub async fn finds_member_at(&self, address: &Address) -> bool {
        let pong = self.ping(address, &[], self.timing.second_opinion()).await;
        pong.is_some_and(|pong| matches!(pong.standing, Standing::Member(_)))
    }

    /// Probes all of `members` at once.
    pub async fn roll_call(
        &self,
        members: &[Arc<Member>],
        ask: &[Address],
        patience: Duration,
    ) -> Vec<Answer> {
        join_all(members.iter().map(|member| self.probe(member, ask, patience))).await
    }

    async fn ping(&self, to: &Address, ask: &[Address], patience: Duration) -> Option<Pong> {
        let ping = Ping { from: *self.standing.lock(), ask: ask.to_vec() };
        let reply = timeout(patience, self.network.call(to, Service::Probe, ping.encode())).await;
        Pong::decode(&reply.ok()?.ok()?).ok().filter(|pong| pong.reached.len() == ask.len())
    }

    async fn answer(&self, ping: Ping) -> Pong {
        if let Standing::Member(caller) = ping.from {
            self.callers.lock().insert(caller);
        }
        let attempts = ping.ask.iter().map(|address| self.ping(address, &[], self.timing.second_opinion()));
        let reached = join_all(attempts).await.iter().map(Option::is_some).collect();
        Pong {
            standing: *self.standing.lock(),
            blind: self.bucket.silence() > self.timing.blind_after(),
            reached,
        }
    }
}

impl Standing {
    fn write(self, out: &mut Vec<u8>) {
        out.put_varint(match self {
            Self::Outside => 0,
            Self::Joining => 1,
            Self::Member(incarnation) => incarnation.0 + 1,
        });
    }

    fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.varint()? {
            0u64 => Self::Outside,
            1 => Self::Joining,
            code => Self::Member(Incarnation(code - 1)),
        })
    }
}

impl Ping {
    fn encode(&self) -> Bytes {
        let mut out = vec![PING];
        self.from.write(&mut out);
        out.put_list(&self.ask, |out, address| out.put_str(address));
        out.into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        if reader.u8()? != PING {
            return Err(DecodeError("unknown form of ping"));
        }
        let ping = Self { from: Standing::read(reader)?, ask: reader.list(|r| r.str().map(Address::from))? };
        if ping.ask.len() > MAX_ASKED { Err(DecodeError("a ping asks too much")) } else { Ok(ping) }
    }
}

impl Pong {
    fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        self.standing.write(&mut out);
        out.put_bool(self.blind);
        out.put_list(self.reached.iter().copied(), Vec::put_bool);
        out.into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        Ok(Self {
            standing: Standing::read(reader)?,
            blind: reader.bool()?,
            reached: reader.list(Reader::bool)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encodings_are_pinned() {
        let ping = Ping { from: Standing::Member(Incarnation(1)), ask: vec!["a:1".into()] };
        assert_eq!(ping.encode(), &b"\x00\x02\x01\x03a:1"[..]);
        assert_eq!(Ping::decode(&ping.encode()), Ok(ping));
        let pong = Pong { standing: Standing::Joining, blind: true, reached: vec![false] };
        assert_eq!(pong.encode(), &[1, 1, 1, 0][..]);
        assert_eq!(Pong::decode(&pong.encode()), Ok(pong));
    }
}
