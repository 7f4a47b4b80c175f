//! Turning to a cluster's other nodes while one does not answer.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use tokio::sync::watch;
use windlass_server::api::ClusterView;

use super::{CONNECT_TIMEOUT, Client};

/// Less than a roll takes. A node is known for one of this cluster only by a run that both lists have.
const RENEW_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Nodes {
    /// The one to ask.
    pub current: Client,
    first: Client,
    view: watch::Receiver<ClusterView>,
    turns: usize,
}

impl Nodes {
    /// A task keeps the list of nodes new until the command ends.
    pub async fn discover(first: Client) -> Result<Self> {
        let (renewed, view) = watch::channel(first.get("/api/cluster").await?);
        let nodes = Self { current: first.clone(), first, view, turns: 0 };
        tokio::spawn(nodes.clone().keep_renewing(renewed));
        Ok(nodes)
    }

    async fn keep_renewing(mut self, renewed: watch::Sender<ClusterView>) {
        loop {
            tokio::time::sleep(RENEW_EVERY).await;
            let request = self.current.request(Method::GET, "/api/cluster").timeout(CONNECT_TIMEOUT);
            match async { anyhow::Ok(self.current.send(request).await?.json().await?) }.await {
                Ok(view) => _ = renewed.send_replace(view),
                Err(_) => self.turn().await,
            }
        }
    }

    /// Takes the next node or, if its address does not lead to this cluster, the one that was named.
    pub async fn turn(&mut self) {
        let view = self.view.borrow().clone();
        let next = view.nodes.iter().cycle().nth(self.turns);
        self.turns = (self.turns + 1) % view.nodes.len().max(1);
        self.current = match next.filter(|it| self.first.may_tell(&it.url)).map(|it| self.first.at(&it.url)) {
            Some(other) if other.is_of(&view).await => other,
            _ => self.first.clone(),
        };
    }
}
