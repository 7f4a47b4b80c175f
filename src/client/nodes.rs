//! Turning to a cluster's other nodes while one does not answer.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use tokio::sync::watch;
use windlass_server::api::ClusterView;

use super::Client;

/// Less than a roll takes. A node is known for one of this cluster only by a run that both lists have.
const RENEW_EVERY: Duration = Duration::from_secs(2);
const TRIED_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Nodes {
    /// The one to ask.
    pub current: Client,
    first: Client,
    view: watch::Receiver<ClusterView>,
    /// The URLs that have led to this cluster. They count also once all its runs have ended, unless a restored copy is there.
    proven: watch::Receiver<BTreeSet<String>>,
    turns: usize,
}

impl Nodes {
    /// Tasks keep the list of nodes new until the command ends.
    pub async fn discover(first: Client) -> Result<Self> {
        let (renewed, view) = watch::channel(first.get("/api/cluster").await?);
        let (proofs, proven) = watch::channel(BTreeSet::new());
        let nodes = Self { current: first.clone(), first, view, proven, turns: 0 };
        tokio::spawn(nodes.clone().keep_renewing(renewed));
        tokio::spawn(nodes.clone().keep_proving(proofs));
        Ok(nodes)
    }

    async fn keep_renewing(mut self, renewed: watch::Sender<ClusterView>) {
        loop {
            tokio::time::sleep(RENEW_EVERY).await;
            match self.current.view().await {
                // A copy may have taken the place of a node that was turned to.
                Ok(view) if self.current.url == self.first.url || !view.is_copy_of(&renewed.borrow()) => {
                    _ = renewed.send_replace(view)
                }
                _ => self.turn().await,
            }
        }
    }

    /// Tries the URL of each run of a node once.
    async fn keep_proving(mut self, proofs: watch::Sender<BTreeSet<String>>) {
        let mut tried = BTreeSet::new();
        loop {
            let view = self.view.borrow_and_update().clone();
            let runs =
                BTreeSet::from_iter(view.nodes.iter().map(|it| (it.url.clone(), it.joined_at.clone())));
            let is_open = |url: &String| self.first.may_tell(url) && !proofs.borrow().contains(url);
            let urls = Vec::from_iter(runs.difference(&tried).map(|it| it.0.clone()).filter(is_open));
            let prove = async |url: String| {
                if self.first.at(&url).is_of(&view).await {
                    proofs.send_modify(|proven| _ = proven.insert(url));
                }
            };
            stream::iter(urls).for_each_concurrent(TRIED_AT_ONCE, prove).await;
            tried = runs;
            _ = self.view.changed().await;
        }
    }

    /// Takes the next node or, if its address does not lead to this cluster, the one that was named.
    pub async fn turn(&mut self) {
        let view = self.view.borrow().clone();
        let next = view.nodes.iter().cycle().nth(self.turns);
        self.turns = (self.turns + 1) % view.nodes.len().max(1);
        self.current = match next.filter(|it| self.first.may_tell(&it.url)).map(|it| self.first.at(&it.url)) {
            Some(other) if self.leads_to(&other, &view).await => other,
            _ => self.first.clone(),
        };
    }

    async fn leads_to(&self, node: &Client, view: &ClusterView) -> bool {
        let is_proven = self.proven.borrow().contains(&node.url);
        let is_same =
            |it: ClusterView| (&it.cluster_id, it.restored_after) == (&view.cluster_id, view.restored_after);
        match is_proven {
            true if view.restored_after.is_some() && node.view().await.is_ok_and(is_same) => true,
            _ => node.is_of(view).await,
        }
    }
}
