//! Asking peers whether they are there, and answering them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use windlass_base::{DecodeError, Env, HashMap, HashSet, Incarnation, Reader, Writer};
use windlass_blob::Bucket;
use windlass_catalog::Member;
use windlass_peer::{Address, Network, Service};

use crate::config::Timing;
use crate::detour;

/// The first byte of a ping. Another form needs another number, and a level.
const PING: u8 = 0;
/// A ping whose answer is to be held back.
const WATCH: u8 = 1;
/// What a member that is full answers to an empty probe. Any other says nothing, and earlier releases read neither.
pub(crate) const FULL: &[u8] = &[1];
/// A peer that was slow to answer is given this many times as long again.
const SLOWNESS_ALLOWED: u32 = 4;
/// The most addresses that one ping may ask a witness to try.
const MAX_ASKED: usize = 64;
/// A ping that is not held, and its answer, are padded to more than an Ethernet frame holds. A node whose large packets
/// are lost can do no work, and so counts as silent. Every release passes over the padding.
const PADDED_BYTES: usize = 2 << 10;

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
    /// How long the receiver waits before it answers. A crash ends the call at once, so this spares messages and
    /// costs no time.
    hold: Duration,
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

impl Pong {
    pub fn is_joining(&self) -> bool {
        self.standing == Standing::Joining
    }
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
    env: Env,
    network: Arc<dyn Network>,
    bucket: Bucket,
    timing: Timing,
    standing: Mutex<Standing>,
    /// The members whose pings have arrived since [`Self::take_callers`].
    callers: Mutex<HashSet<Incarnation>>,
    pings_heard: AtomicU64,
    late: Arc<Mutex<HashMap<Address, Late>>>,
}

/// A peer's last answer that was slow to come, which shows that it is overloaded and not dead.
#[derive(Clone, Copy)]
struct Late {
    at: Instant,
    took: Duration,
}

impl Prober {
    pub fn start(
        env: &Env,
        network: Arc<dyn Network>,
        bucket: Bucket,
        is_full: impl Fn() -> bool + Send + Sync + 'static,
        timing: Timing,
    ) -> Arc<Self> {
        let (standing, callers, pings_heard, late) = Default::default();
        let prober = Arc::new(Self {
            env: env.clone(),
            network,
            bucket,
            timing,
            standing,
            callers,
            pings_heard,
            late,
        });
        let shared = Arc::downgrade(&prober);
        let handler = move |request: Bytes| {
            let (prober, says_full) = (shared.upgrade(), request.is_empty() && is_full());
            async move {
                match (prober, Ping::decode(&request)) {
                    (Some(prober), Ok(ping)) => padded(ping.hold, prober.answer(ping).await.encode()),
                    (Some(_), _) if says_full => FULL.into(),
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

    /// How many pings have reached this process, from anybody.
    pub fn pings_heard(&self) -> u64 {
        self.pings_heard.load(Relaxed)
    }

    /// Whether `member` answers, within a whole failure timeout, a ping that `via` passes on.
    pub async fn reaches_through(&self, via: &str, member: &Member) -> bool {
        let [via, to] = [via, &member.peer_address].map(Address::from);
        let call = detour::call(&*self.network, [&via, &to], Service::Probe, large_ping());
        let Ok(Ok(reply)) = timeout(self.timing.suspect_after(), call).await else { return false };
        Pong::decode(&reply).is_ok_and(|pong| pong.standing == Standing::Member(member.incarnation))
    }

    fn is_blind(&self) -> bool {
        self.bucket.silence() > self.timing.blind_after()
    }

    /// Whether a ping that was given up on, or nearly, has lately been answered after all.
    pub fn has_answered_late(&self, member: &Member) -> bool {
        let late = self.late.lock().get(member.peer_address.as_str()).copied();
        late.is_some_and(|late| late.at.elapsed() < self.timing.suspect_after())
    }

    /// Pings a member, which answers after `hold`. The member must have been read from the catalog before this
    /// call, or an answer from before its join could pass for proof of its death.
    pub async fn watch(&self, member: &Member, hold: Duration) -> Answer {
        // The silence counts from its last answer, so the hold is part of it.
        self.probe(member, &[], hold, self.timing.suspect_after() - hold).await
    }

    async fn probe(&self, member: &Member, ask: &[Address], hold: Duration, patience: Duration) -> Answer {
        match self.ping(&member.peer_address.as_str().into(), ask, hold, patience).await {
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
        let pong = self.ping(address, &[], Duration::ZERO, self.timing.second_opinion()).await;
        pong.is_some_and(|pong| matches!(pong.standing, Standing::Member(_)))
    }

    /// Pings all of `members` at once, asking each to try `ask` too.
    pub async fn roll_call(
        &self,
        members: &[Arc<Member>],
        ask: &[Address],
        patience: Duration,
    ) -> Vec<Answer> {
        join_all(members.iter().map(|member| self.probe(member, ask, Duration::ZERO, patience))).await
    }

    async fn ping(&self, to: &Address, ask: &[Address], hold: Duration, patience: Duration) -> Option<Pong> {
        let (timing, asked) = (self.timing, ask.len());
        let slowness =
            self.late.lock().get(to).filter(|late| late.at.elapsed() < timing.slowness_memory()).copied();
        let allowance = slowness.map_or(Duration::ZERO, |late| late.took * SLOWNESS_ALLOWED);
        let patience = hold + patience + allowance.min(timing.longest_allowance());

        // A member's ping is a sign of life that others give way to. They must not, to one that cannot use the store.
        let from = if self.is_blind() { Standing::Outside } else { *self.standing.lock() };
        let ping = padded(hold, Ping { from, ask: ask.to_vec(), hold }.encode());
        let (network, to, late, began) =
            (self.network.clone(), to.clone(), self.late.clone(), Instant::now());
        // A task, so that an answer is noted even if it comes too late for this call.
        let mut call = self.env.spawn(async move {
            let call = network.call(&to, Service::Probe, ping);
            let reply = timeout(patience + timing.longest_allowance(), call).await.ok()?.ok()?;
            let pong = Pong::decode(&reply).ok().filter(|pong| pong.reached.len() == asked)?;
            let took = began.elapsed().saturating_sub(hold);
            // One that asks a favour is slow for the sake of others.
            if asked == 0 && took > timing.probe_interval() {
                let mut late = late.lock();
                late.retain(|_, late| late.at.elapsed() < timing.slowness_memory());
                late.insert(to, Late { at: Instant::now(), took });
            }
            Some(pong)
        });
        let mut answer = timeout(patience, &mut call).await;
        let overslept = began.elapsed().saturating_sub(patience);
        if answer.is_err() && overslept > timing.probe_interval() / 4 {
            // This node is the slow one, and the answer may be waiting in its own socket.
            answer = timeout((overslept * SLOWNESS_ALLOWED).min(timing.longest_allowance()), call).await;
        }
        answer.ok()?.ok()?
    }

    async fn answer(&self, ping: Ping) -> Pong {
        self.pings_heard.fetch_add(1, Relaxed);
        if let Standing::Member(caller) = ping.from {
            self.callers.lock().insert(caller);
        }
        if !ping.hold.is_zero() {
            self.env.nap(ping.hold).await;
        }
        let attempt = |address| self.ping(address, &[], Duration::ZERO, self.timing.second_opinion());
        let attempts = ping.ask.iter().map(attempt);
        let reached = join_all(attempts).await.iter().map(Option::is_some).collect();
        Pong { standing: *self.standing.lock(), blind: self.is_blind(), reached }
    }
}

/// It does not name its sender, which would count as a caller even if the ping had taken a detour.
pub(crate) fn large_ping() -> Bytes {
    padded(Duration::ZERO, Ping { from: Standing::Outside, ask: Vec::new(), hold: Duration::ZERO }.encode())
}

/// Whether the answer to a ping says that the store has stopped answering its sender.
pub(crate) fn says_blind(answer: &[u8]) -> bool {
    Pong::decode(answer).is_ok_and(|pong| pong.blind)
}

fn padded(hold: Duration, message: Bytes) -> Bytes {
    let mut out = Vec::from(message);
    if hold.is_zero() {
        out.resize(out.len().max(PADDED_BYTES), 0);
    }
    out.into()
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
        let mut out = vec![if self.hold.is_zero() { PING } else { WATCH }];
        self.from.write(&mut out);
        out.put_list(&self.ask, |out, address| out.put_str(address));
        if !self.hold.is_zero() {
            out.put_varint(u16::try_from(self.hold.as_millis()).unwrap_or(u16::MAX));
        }
        out.into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let form = reader.u8()?;
        let (from, ask) = (Standing::read(reader)?, reader.list(|r| r.str().map(Address::from))?);
        let millis: u16 = match form {
            PING => 0,
            WATCH => reader.varint()?,
            _ => return Err(DecodeError("unknown form of ping")),
        };
        let ping = Self { from, ask, hold: Duration::from_millis(millis.into()) };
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
        let ping =
            Ping { from: Standing::Member(Incarnation(1)), ask: vec!["a:1".into()], hold: Duration::ZERO };
        assert_eq!(ping.encode(), &b"\x00\x02\x01\x03a:1"[..]);
        assert_eq!(Ping::decode(&ping.encode()), Ok(ping));
        let watch = Ping { from: Standing::Joining, ask: Vec::new(), hold: Duration::from_millis(400) };
        assert_eq!(watch.encode(), &[1, 1, 0, 0x90, 3][..]);
        assert_eq!(Ping::decode(&watch.encode()), Ok(watch));
        let pong = Pong { standing: Standing::Joining, blind: true, reached: vec![false] };
        assert_eq!(pong.encode(), &[1, 1, 1, 0][..]);
        assert_eq!(Pong::decode(&pong.encode()), Ok(pong));
    }
}
