//! Whom a node talks to. These are only good guesses: a wrong one costs time, and the store decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{Incarnation, Sequence};
use windlass_catalog::{Catalog, Member};

use crate::message::Role;
use crate::outbox::Lane;
use crate::push::stretch_bits;
use crate::replica::Replica;

/// After this many members have been silent, a node commits for itself.
const MAX_SILENT: usize = 3;
/// A node that passes over this many members of its stretch goes to the coordinator itself.
const MAX_GATHERERS_TRIED: usize = 4;
/// How long silence is held against members.
const SILENCE_MEMORY: Duration = Duration::from_secs(3);

/// The members that this node does not expect to answer.
#[derive(Debug, Default)]
pub(crate) struct Doubts {
    /// Dead, according to the failure detector.
    pub suspects: BTreeSet<Incarnation>,
    silence: Option<Silence>,
    /// Gatherers that did not answer, and until when they are passed over.
    silent_gatherers: BTreeMap<Incarnation, Instant>,
}

/// Members that did not answer a batch, which may as well be this node's fault as theirs.
#[derive(Debug)]
struct Silence {
    coordinator: Option<Incarnation>,
    members: Vec<Incarnation>,
    until: Instant,
}

/// Where a batch goes.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Route {
    /// `None` for this node.
    pub to: Option<Arc<Member>>,
    /// Whether that member only passes it on.
    pub gathers: bool,
    pub role: Role,
    pub term: Sequence,
}

impl Doubts {
    /// The coordinator and then its successors, less the suspects.
    pub fn candidates<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Arc<Member>> {
        let coordinator = catalog.coordinator().and_then(|coordinator| catalog.member(coordinator));
        let all = coordinator.into_iter().chain(catalog.successors());
        all.filter(|member| !self.suspects.contains(&member.incarnation))
    }

    pub fn note_silent(&mut self, catalog: &Catalog, member: Incarnation) {
        let mut members = self.silent(catalog).to_vec();
        if !members.contains(&member) {
            members.push(member);
        }
        let until = Instant::now() + SILENCE_MEMORY;
        self.silence = Some(Silence { coordinator: catalog.coordinator(), members, until });
    }

    pub fn note_silent_gatherer(&mut self, member: Incarnation) {
        let now = Instant::now();
        self.silent_gatherers.retain(|_, until| now < *until);
        self.silent_gatherers.insert(member, now + SILENCE_MEMORY);
    }

    /// Whether a route's gatherer should be passed over.
    pub fn avoids(&self, route: &Route) -> bool {
        route.to.as_ref().is_some_and(|member| !self.trusts_to_gather(member))
    }

    fn trusts_to_gather(&self, member: &Member) -> bool {
        !self.suspects.contains(&member.incarnation)
            && self.silent_gatherers.get(&member.incarnation).is_none_or(|until| *until <= Instant::now())
    }

    fn silent(&self, catalog: &Catalog) -> &[Incarnation] {
        let holds = |s: &&Silence| s.coordinator == catalog.coordinator() && Instant::now() < s.until;
        self.silence.as_ref().filter(holds).map_or(&[], |silence| &silence.members)
    }
}

impl Replica {
    /// Chooses who should commit this node's intents.
    ///
    /// Silence never makes a node take the role itself. If it is the one that is cut off, the rest could not
    /// reach their new coordinator, and the role would go back and forth.
    pub fn route(&self, catalog: &Catalog) -> Route {
        let (doubts, me) = (self.chain.doubts.borrow(), self.chain.me());
        let silent = doubts.silent(catalog);
        let chosen = doubts.candidates(catalog).find(|member| {
            if Some(member.incarnation) == me {
                return silent.is_empty();
            }
            // A member with our address is an earlier run of this node.
            *member.peer_address != **self.network.address() && !silent.contains(&member.incarnation)
        });
        // A log that never joins, such as a backup's, reaches only the store.
        let chosen = chosen.filter(|_| silent.len() < MAX_SILENT && self.chain.identity.name.get().is_some());
        let role = match chosen {
            Some(member) if Some(member.incarnation) == catalog.coordinator() => Role::Coordinator,
            Some(_) => Role::Successor,
            None => Role::Guest,
        };
        let to = chosen.filter(|member| Some(member.incarnation) != me).cloned();
        Route { to, gathers: false, role, term: catalog.term() }
    }

    /// Like [`Self::route`], but wishes go through a gatherer if this node has one.
    ///
    /// And a node commits for itself what another release must not judge, without taking the role. That release would
    /// pass over the conditions that it does not know. A batch names its receiver, so no change of role gets round this.
    pub fn route_in(&self, lane: Lane, catalog: &Catalog) -> Route {
        let direct = self.route(catalog);
        if lane == Lane::OwnRelease
            && let Some((judge, me)) =
                direct.to.as_ref().zip(self.chain.me().and_then(|me| catalog.member(me)))
            && judge.version != me.version
        {
            return Route { to: None, role: Role::Guest, ..direct };
        }
        let gatherer = (lane.has_wishes() && direct.to.is_some()).then(|| self.gatherer(catalog)).flatten();
        gatherer.map_or(direct, |to| Route {
            to: Some(to),
            gathers: true,
            role: Role::Coordinator,
            term: Sequence(0),
        })
    }

    /// The first member of this node's stretch that has no other duty. It joined before this node, so nodes with
    /// different views cannot form a cycle.
    fn gatherer(&self, catalog: &Catalog) -> Option<Arc<Member>> {
        let (me, members) = (self.chain.me()?, catalog.members().len());
        // A writer is referred its databases' requests, so it has merged their wishes already.
        let is_writer = |member| catalog.streams().any(|stream| stream.writer() == member);
        if members <= self.config.direct_readers || is_writer(me) {
            return None;
        }
        let all: Vec<_> = catalog.members().collect();
        let bits = stretch_bits(&all, members.isqrt() + 2);
        let doubts = self.chain.doubts.borrow();
        let is_free = |member: &&Arc<Member>| {
            catalog.is_on_duty(member)
                && Some(member.incarnation) != catalog.coordinator()
                && !is_writer(member.incarnation)
                && doubts.trusts_to_gather(member)
        };
        let earlier =
            all.into_iter().filter(|it| it.incarnation < me && it.incarnation.0 >> bits == me.0 >> bits);
        earlier.take(MAX_GATHERERS_TRIED).find(is_free).cloned()
    }
}
