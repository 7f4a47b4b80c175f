//! Picking the node that keeps a token's or a database's count, and asking it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use windlass_base::metrics::Counter;
use windlass_base::{Env, HashMap, Incarnation};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Member, TokenHash};
use windlass_peer::{Network, Service};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Limits;
use crate::message::Ask;

/// A keeper that has not answered is left alone for this long, so that not every request waits for it.
const SILENT_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Keepers {
    network: Arc<dyn Network>,
    silent_until: Mutex<HashMap<Incarnation, Instant>>,
    unanswered: Counter,
}

impl Keepers {
    pub fn new(env: &Env, network: Arc<dyn Network>) -> Self {
        let unanswered =
            env.metrics().counter("limit_silences", "Times that the keeper of a limit did not answer");
        Self { network, silent_until: Mutex::default(), unanswered }
    }
}

pub(crate) fn key_of(token: &TokenHash) -> u64 {
    u64::from_le_bytes(*token.first_chunk().expect("a hash is longer"))
}

impl Limits {
    /// It goes by names, so a node that restarts changes only its own share. A query node comes last, like one that is
    /// leaving or set aside.
    pub(crate) fn keeper_of(&self, key: u64) -> Option<Arc<Member>> {
        self.keepers_of(key).next()
    }

    /// The keeper, and then the node that would succeed it.
    pub(crate) fn keepers_of(&self, key: u64) -> impl Iterator<Item = Arc<Member>> + use<> {
        let catalog = self.0.reader.log().current();
        let is_fit = |it: &Member| catalog.is_on_duty(it) && !catalog.is_query_node(it);
        let rank = |it: &Arc<Member>| (is_fit(it), xxh3_64_with_seed(it.name.as_bytes(), key));
        let mut nodes = self.0.reader.nodes();
        let mut best = || Some(nodes.swap_remove((0..nodes.len()).max_by_key(|&at| rank(&nodes[at]))?));
        [best(), best()].into_iter().flatten()
    }

    pub(crate) fn me(&self) -> Incarnation {
        self.0.reader.log().incarnation()
    }

    /// `None` if it does not answer in time.
    pub(crate) async fn ask<T: for<'a> Wire<'a>>(
        &self,
        node: &Member,
        ask: &Ask<'_>,
        patience: Duration,
    ) -> Option<T> {
        let keepers = &self.0.keepers;
        if keepers.silent_until.lock().get(&node.incarnation).is_some_and(|&until| Instant::now() < until) {
            return None;
        }
        let address = node.peer_address.as_str().into();
        let call = keepers.network.call(&address, Service::Limits, ask.encode().into());
        let reply = timeout(self.0.env.stretch(patience), call).await.ok().and_then(Result::ok);
        let reply = reply.and_then(|it| T::decode(&it).ok());
        if reply.is_none() {
            let (mut silent, now) = (keepers.silent_until.lock(), Instant::now());
            silent.retain(|_, until| now < *until);
            silent.insert(node.incarnation, now + SILENT_FOR);
            keepers.unanswered.inc();
        }
        reply
    }
}
