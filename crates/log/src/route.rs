//! Whom a node talks to. These are only good guesses: a wrong one costs time, and the store decides.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{Incarnation, Sequence};
use windlass_catalog::{Catalog, Member};

use crate::message::Role;
use crate::replica::Replica;

/// After this many members have been silent, a node commits for itself.
const MAX_SILENT: usize = 3;
/// How long silence is held against members.
const SILENCE_MEMORY: Duration = Duration::from_secs(3);

/// The members that this node does not expect to answer.
#[derive(Debug, Default)]
pub(crate) struct Doubts {
    /// Dead, according to the failure detector.
    pub suspects: BTreeSet<Incarnation>,
    silence: Option<Silence>,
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
        let (doubts, me) = (self.doubts.borrow(), self.me());
        let silent = doubts.silent(catalog);
        let chosen = doubts.candidates(catalog).find(|member| {
            if Some(member.incarnation) == me {
                return silent.is_empty();
            }
            // A member with our address is an earlier run of this node.
            *member.peer_address != **self.network.address() && !silent.contains(&member.incarnation)
        });
        let chosen = chosen.filter(|_| silent.len() < MAX_SILENT);
        let role = match chosen {
            Some(member) if Some(member.incarnation) == catalog.coordinator() => Role::Coordinator,
            Some(_) => Role::Successor,
            None => Role::Guest,
        };
        let to = chosen.filter(|member| Some(member.incarnation) != me).cloned();
        Route { to, role, term: catalog.term() }
    }
}
