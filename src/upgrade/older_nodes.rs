//! Flight calls to the members that keep a prepared statement's values to themselves. No peer message reaches those.

use std::sync::OnceLock;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, HeaderMap};
use tokio::time::Instant;
use windlass_base::{HashMap, Incarnation};
use windlass_catalog::Member;
use windlass_node::Node;
use windlass_server::OlderNodes;

use super::access::{Access, FlightClient};

const PATIENCE: Duration = Duration::from_secs(2);
/// Nodes need not reach each other's URLs. One that has used up the patience is passed over for this long.
const REST: Duration = Duration::from_secs(60);

pub struct AtTheirUrls {
    node: Node,
    access: Access,
    client: OnceLock<Option<FlightClient>>,
    silent_since: Mutex<HashMap<Incarnation, Instant>>,
}

impl AtTheirUrls {
    pub fn new(node: Node, access: Access) -> Self {
        Self { node, access, client: OnceLock::new(), silent_since: Mutex::default() }
    }

    async fn call_one(
        &self,
        member: &Member,
        method: &str,
        token: HeaderMap,
        body: Vec<u8>,
    ) -> Option<Vec<u8>> {
        if self.silent_since.lock().get(&member.incarnation).is_some_and(|since| since.elapsed() < REST) {
            return None;
        }
        let client = self.client.get_or_init(|| self.access.flight_client().ok()).as_ref()?;
        let request = client.request(&member.url, method)?.headers(token).body(body).timeout(PATIENCE);
        match async { request.send().await?.bytes().await }.await {
            Ok(body) => FlightClient::message(&body).map(Vec::from),
            Err(error) => {
                if error.is_timeout() {
                    tracing::warn!(%error, node = member.name, "cannot ask about prepared statements");
                    let mut silent = self.silent_since.lock();
                    silent.retain(|_, since| since.elapsed() < REST);
                    silent.insert(member.incarnation, Instant::now());
                }
                None
            }
        }
    }
}

#[async_trait]
impl OlderNodes for AtTheirUrls {
    fn are_there(&self) -> bool {
        let is_older = |it: &std::sync::Arc<Member>| windlass_roll::keeps_bindings_to_itself(&it.version);
        self.node.session().is_some_and(|it| it.log.current().members().any(is_older))
    }

    async fn call(&self, method: &str, headers: &HeaderMap, message: &[u8]) -> Vec<Vec<u8>> {
        let (Some(session), Some(token)) = (self.node.session(), headers.get(AUTHORIZATION)) else {
            return Vec::new();
        };
        let (catalog, token) =
            (session.log.current(), HeaderMap::from_iter([(AUTHORIZATION, token.clone())]));
        let older = catalog.members().filter(|it| windlass_roll::keeps_bindings_to_itself(&it.version));
        let calls = older.map(|it| self.call_one(it, method, token.clone(), FlightClient::body(message)));
        join_all(calls).await.into_iter().flatten().collect()
    }
}
