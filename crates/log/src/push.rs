//! Spreading a new entry, so that nodes need not poll for it.
//!
//! The sender cuts the members into a few stretches and gives each to its first member, which does the
//! same with the rest. A push is only a hint: whoever misses one finds the entry on its next tail read.
//!
//! Stretches are cut at round incarnation numbers, not after equal counts. Then a node that leaves changes one
//! stretch. Otherwise it would shift them all, and the next entry would wait for a new connection to everybody.
//!
//! Most entries only add columns, which few nodes care about at once. Where the streams' writers relay the tail,
//! those go to the relays alone, and the other nodes get them in bulk with the answers to their own calls.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use windlass_base::{Incarnation, Sequence, Task};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Entry, Member};
use windlass_peer::Service;

use crate::message::{Header, News, Request};
use crate::replica::Replica;

/// The most stretches that one node serves. It serves down to a quarter as many, if its pushes would have more than these bytes.
const FAN_OUT: usize = 16;
const FAN_OUT_BYTES: usize = 1 << 20;
/// A larger entry goes down the tree to everybody, since the relays could not hand it out fast enough.
pub(crate) const LARGE_ENTRY_BYTES: usize = 16 << 10;
/// What it adds to a verdict for any other member, which has a relay to fetch the rest from.
const VERDICT_NEWS_BYTES: usize = 4 << 10;
pub(crate) const PUSH_TIMEOUT: Duration = Duration::from_secs(1);

impl Replica {
    /// Spreads an entry that this node has put, and returns how many members it goes to, with its pushes if it is large.
    /// The relays among `answered` get it with their verdicts.
    pub fn announce(&self, entry: &Entry, answered: &[Incarnation]) -> (usize, Vec<Task<()>>) {
        let catalog = self.chain.current();
        let relays = self.stream_relays(&catalog);
        let is_large = entry.object.len() > LARGE_ENTRY_BYTES;
        if relays.is_empty() || is_large || catalog.topology_sequence() >= entry.sequence {
            let pushes = self.push(entry, Incarnation(0), Incarnation(u64::MAX));
            return (catalog.members().len(), if is_large { pushes } else { Vec::new() });
        }
        let others = relays.iter().filter(|relay| {
            Some(relay.incarnation) != self.chain.me() && !answered.contains(&relay.incarnation)
        });
        others.for_each(|relay| _ = self.push_to(relay, entry, relay.incarnation));
        (relays.len(), Vec::new())
    }

    /// What to tell the sender of a batch. Each has many in flight, so if every verdict brought it up to date, the
    /// coordinator would send each entry hundreds of times.
    pub fn news_for(&self, batch: &Header) -> News {
        let relays = self.stream_relays(&self.chain.current());
        match relays.iter().any(|relay| Some(relay.incarnation) == batch.sender) {
            _ if relays.is_empty() || batch.sender.is_none() => self.chain.news(batch.have),
            true => {
                let before_newest = Sequence(self.chain.sequence().0 - 1);
                self.chain.news_within(batch.have.max(before_newest), LARGE_ENTRY_BYTES)
            }
            false => self.chain.news_within(batch.have, VERDICT_NEWS_BYTES),
        }
    }

    /// What to tell a member that asks for entries. Many ask while a large one goes down the tree, and each several times.
    pub fn news_for_asker(&self, have: Sequence) -> News {
        match self.stream_relays(&self.chain.current()).is_empty() {
            true => self.chain.news(have),
            false => self.chain.news_without_pushed(have),
        }
    }

    /// Sends an entry towards the members after `after`, up to and including `through`.
    fn push(&self, entry: &Entry, after: Incarnation, through: Incarnation) -> Vec<Task<()>> {
        let (catalog, doubts) = (self.chain.current(), self.chain.doubts.borrow());
        let wanted = |member: &&Arc<Member>| {
            member.incarnation != entry.author.incarnation && !doubts.suspects.contains(&member.incarnation)
        };
        let members: Vec<_> = catalog.members_between(after, through).filter(wanted).collect();
        let most = (FAN_OUT_BYTES / entry.object.len()).clamp(FAN_OUT / 4, FAN_OUT);
        let stretches = stretches(&catalog, &members, most).into_iter();
        stretches.map(|(first, through)| self.push_to(first, entry, through)).collect()
    }

    fn push_to(&self, member: &Member, entry: &Entry, through: Incarnation) -> Task<()> {
        let (to, network) = (member.peer_address.as_str().into(), self.network.clone());
        let request = Request::Push { entry: entry.object.clone(), through }.encode().into();
        self.env
            .spawn(async move { _ = timeout(PUSH_TIMEOUT, network.call(&to, Service::Log, request)).await })
    }

    /// Applies a pushed entry and passes it on.
    pub async fn pushed(&self, object: Bytes, through: Incarnation) {
        let Ok(entry) = Entry::decode(object) else { return };
        if entry.cluster != self.chain.current().cluster() || entry.sequence.0 == 0 {
            return;
        }
        let before = Sequence(entry.sequence.0 - 1);
        // First, because the entry may say who the members to pass it to are.
        if self.catch_up(before).await.and_then(|_| self.chain.accept(entry.clone())).is_ok()
            && let Some(me) = self.chain.me()
        {
            self.push(&entry, me, through);
        }
    }
}

/// How many low bits of the incarnations to ignore, so that the members fall into at most `most` stretches.
pub(crate) fn stretch_bits(members: &[&Arc<Member>], most: usize) -> u32 {
    (0..u64::BITS).find(|&bits| cut(members, bits).count() <= most).expect("the top bit makes two")
}

fn cut<'a, 'm>(members: &'a [&'m Arc<Member>], bits: u32) -> impl Iterator<Item = &'a [&'m Arc<Member>]> {
    members.chunk_by(move |a, b| a.incarnation.0 >> bits == b.incarnation.0 >> bits)
}

/// The first member and the last incarnation of each stretch.
fn stretches<'a>(
    catalog: &Catalog,
    members: &[&'a Arc<Member>],
    most: usize,
) -> Vec<(&'a Member, Incarnation)> {
    let mut stretches = Vec::new();
    for stretch in cut(members, stretch_bits(members, most)) {
        // Nobody is made to depend on a member that is about to stop, or is sidelined.
        let leaving = stretch.iter().take_while(|member| !catalog.is_on_duty(member)).count();
        let (leaving, rest) =
            stretch.split_at(if leaving < stretch.len().min(FAN_OUT) { leaving } else { 0 });
        stretches.extend(leaving.iter().map(|member| (&***member, member.incarnation)));
        stretches.push((&**rest[0], rest[rest.len() - 1].incarnation));
    }
    stretches
}
