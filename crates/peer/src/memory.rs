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
        if self.hub.0.lock().cut.contains(&(self.address.clone(), to.clone())) {
            std::future::pending::<()>().await;
        }
        let peer = self.hub.0.lock().nodes.get(to).cloned();
        peer.ok_or_else(|| CallError::NotSent(format!("nothing listens at {to}")))?
            .dispatch(service, request)
            .await
    }
}
