//! Turning to a cluster's other nodes while one does not answer.

use std::time::Duration;

use anyhow::Result;
use windlass_server::api::ClusterView;

use super::Client;

pub struct Nodes {
    /// The one to ask.
    pub current: Client,
    first: Client,
    view: ClusterView,
    turns: usize,
}

impl Nodes {
    /// Less than a roll takes. A node is known for one of this cluster only by a run that both lists have.
    pub const RENEW_EVERY: Duration = Duration::from_secs(2);

    pub async fn discover(first: Client) -> Result<Self> {
        let view = first.get("/api/cluster").await?;
        Ok(Self { current: first.clone(), first, view, turns: 0 })
    }

    /// Reads the list of nodes again.
    pub async fn renew(&mut self) {
        match self.current.get("/api/cluster").await {
            Ok(view) => self.view = view,
            Err(_) => self.turn().await,
        }
    }

    /// Takes the next node or, if its address does not lead to this cluster, the one that was named.
    pub async fn turn(&mut self) {
        let next = self.view.nodes.iter().cycle().nth(self.turns);
        self.turns = (self.turns + 1) % self.view.nodes.len().max(1);
        self.current = match next.filter(|it| self.first.may_tell(&it.url)).map(|it| self.first.at(&it.url)) {
            Some(other) if other.is_of(&self.view).await => other,
            _ => self.first.clone(),
        };
    }
}
