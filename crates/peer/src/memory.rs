//! A network in memory, for tests.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use windlass_base::{Env, HashMap, HashSet};

use crate::{Address, CallError, Handler, Network, Service, Services};

/// Joins any number of in-memory networks. Clones share them.
#[derive(Clone, Default)]
pub struct MemoryHub(Arc<Mutex<Wiring>>);

#[derive(Default)]
struct Wiring {
    nodes: HashMap<Address, Arc<Services>>,
    cut: HashSet<(Address, Address)>,
    cuts_lose_replies: bool,
}

impl MemoryHub {
    /// A new node's network. It replaces any earlier one at this address.
    pub fn network(&self, address: &str) -> Arc<dyn Network> {
        let (address, services) = (Address::from(address), Arc::new(Services::default()));
        self.0.lock().nodes.insert(address.clone(), services.clone());
        Arc::new(MemoryNetwork { hub: self.clone(), address, services })
    }

    /// Makes calls from one address to another hang. The other direction is not affected.
    pub fn cut(&self, from: &str, to: &str) {
        self.0.lock().cut.insert((from.into(), to.into()));
    }

    /// From now on a cut also stops the reply to a call that was made before it.
    pub fn lose_replies_at_cuts(&self) {
        self.0.lock().cuts_lose_replies = true;
    }

    /// Undoes every [`Self::cut`], for calls made from now on.
    pub fn heal(&self) {
        self.0.lock().cut.clear();
    }
}

struct MemoryNetwork {
    hub: MemoryHub,
    address: Address,
    services: Arc<Services>,
}

#[async_trait]
impl Network for MemoryNetwork {
    fn address(&self) -> &Address {
        &self.address
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.services.serve(env, service, handler);
    }

    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        let is_cut = || self.hub.0.lock().cut.contains(&(self.address.clone(), to.clone()));
        if is_cut() {
            std::future::pending::<()>().await;
        }
        let peer = self.hub.0.lock().nodes.get(to).cloned();
        let reply = peer
            .ok_or_else(|| CallError::NotSent(format!("nothing listens at {to}")))?
            .dispatch(service, request)
            .await;
        if is_cut() && self.hub.0.lock().cuts_lose_replies {
            std::future::pending::<()>().await;
        }
        reply
    }
}
