//! A cluster whose nodes come and go, as seen through whichever of them answers.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use reqwest::{Method, StatusCode};
use tokio::time::{Instant, sleep, timeout};
use windlass_catalog::Hold;
use windlass_roll::Roll;
use windlass_server::api::{ClusterView, NodeView};

use super::questions::PATIENCE;
use super::restart::POLL;
use crate::client::Client;

const ROLL: &str = "/api/upgrade/roll";
const CORDON: &str = "/api/cordon";
/// How many nodes are asked before a look, or a save, is given up.
const MOST_ASKED: usize = 8;

pub struct Fleet {
    pub view: ClusterView,
    /// The node that answered last.
    pub client: Client,
    given: Client,
    /// Where each node was last seen.
    urls: BTreeMap<String, String>,
}

impl Fleet {
    pub async fn open(client: Client) -> Result<Self> {
        let view = client.get("/api/cluster").await?;
        let mut fleet =
            Self { view: ClusterView::default(), given: client.clone(), client, urls: BTreeMap::new() };
        fleet.take_in(view);
        Ok(fleet)
    }

    fn take_in(&mut self, view: ClusterView) {
        self.urls.extend(view.nodes.iter().map(|node| (node.name.clone(), node.url.clone())));
        self.view = view;
    }

    pub fn at(&self, node: &NodeView) -> Client {
        self.client.at(&node.url)
    }

    pub fn member(&self, name: &str) -> Option<&NodeView> {
        self.view.nodes.iter().find(|node| node.name == name)
    }

    /// The cluster forgets where an absent node was, so this knows only those that it has seen as members.
    pub fn url_of(&self, name: &str) -> Option<&str> {
        self.urls.get(name).map(String::as_str)
    }

    /// Brings the view up to date.
    pub async fn look(&mut self) -> Result<()> {
        // The oldest members are the least likely to run a bad release.
        let mut members: Vec<_> = self.view.nodes.iter().collect();
        members.sort_by_key(|node| (node.state != "active", node.incarnation));
        let spread =
            members.iter().step_by(members.len().div_ceil(MOST_ASKED).max(1)).map(|node| self.at(node));
        let known = self.urls.values().take(MOST_ASKED).map(|url| self.client.at(url));
        let clients: Vec<_> =
            [self.client.clone(), self.given.clone()].into_iter().chain(spread).chain(known).collect();
        let mut outcome = Ok(());
        for client in clients {
            let request = client.request(Method::GET, "/api/cluster").timeout(PATIENCE);
            let view = async {
                let view: ClusterView = client.send(request).await?.json().await?;
                ensure!(view.cluster_id == self.view.cluster_id, "a node's URL leads to another cluster");
                Ok(view)
            };
            match view.await {
                Ok(view) => {
                    self.client = client;
                    self.take_in(view);
                    return Ok(());
                }
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// How many shards have yet to go back to nodes that have returned. Earlier releases cannot say, but as long as a roll from one
    /// or to one has a step behind it and one ahead, some member is of a higher level.
    pub async fn shards_due_home(&self) -> usize {
        let Some(node) = self.view.nodes.iter().max_by_key(|node| node.level) else { return 0 };
        match timeout(PATIENCE, self.at(node).get::<ClusterView>("/api/cluster")).await {
            Ok(Ok(view)) => view.shards_due_home,
            _ => self.view.shards_due_home,
        }
    }

    /// How many of a node's shards have yet to catch up since it got them. One before 0.9.1 does not say.
    pub async fn shards_behind_at(&self, node: &NodeView) -> u64 {
        if node.shards == 0 {
            return 0;
        }
        self.traffic_of(node).await.ok().and_then(|it| it["shards_behind"].as_u64()).unwrap_or(0)
    }

    /// Returns whether that was granted, or `None` if its outcome is unknown.
    pub async fn set_cordon(&self, name: &str, is_on: bool) -> Option<bool> {
        let request = self.client.request(if is_on { Method::PUT } else { Method::DELETE }, CORDON);
        let status = request.query(&[("name", name)]).timeout(PATIENCE).send().await.ok()?.status();
        (!status.is_server_error()).then_some(status.is_success())
    }

    /// Tries once to end the cordons of those `cordoned` nodes that are `due`, and leaves the rest in the list.
    pub async fn uncordon(&self, cordoned: &mut Vec<String>, is_due: impl Fn(&str) -> bool) {
        for name in Vec::from_iter(cordoned.iter().filter(|name| is_due(name)).cloned()) {
            if self.set_cordon(&name, false).await.is_some() {
                cordoned.retain(|it| *it != name);
            }
        }
    }

    pub async fn is_ready(&self, node: &NodeView) -> bool {
        let client = self.at(node);
        let path = if node.off_duty.as_deref() == Some("cordoned") { "/health" } else { "/ready" };
        node.state == "active"
            && client.send(client.request(Method::GET, path).timeout(PATIENCE)).await.is_ok()
    }

    /// When the node's process began, which tells it from any other.
    pub async fn start_of(&self, node: &NodeView) -> reqwest::Result<Option<i64>> {
        Ok(self.traffic_of(node).await?["started"].as_i64())
    }

    /// None run at a node that is down, and one before 0.9.1 does not say.
    pub async fn loads_of(&self, name: &str) -> windlass_door::LoadsView {
        let loads = async {
            serde_json::from_value(self.traffic_of(self.member(name)?).await.ok()?["loads"].take()).ok()
        };
        loads.await.unwrap_or_default()
    }

    async fn traffic_of(&self, node: &NodeView) -> reqwest::Result<serde_json::Value> {
        let request = self.at(node).request(Method::GET, "/api/traffic").query(&[("since", u32::MAX)]);
        let body = request.timeout(PATIENCE).send().await?.bytes().await?;
        Ok(serde_json::from_slice(&body).ok().filter(serde_json::Value::is_object).unwrap_or_default())
    }

    pub async fn unready(&self) -> Vec<&NodeView> {
        let ready = join_all(self.view.nodes.iter().map(|node| self.is_ready(node))).await;
        self.view.nodes.iter().zip(ready).filter(|(_, ready)| !ready).map(|(node, _)| node).collect()
    }

    /// Fails if the bucket is a restored copy whose nodes may be serving the original. A stale view may not show them, so
    /// a fresh one is awaited for `patience`, if that is given.
    pub async fn check_none_inherited(&mut self, patience: Option<Duration>) -> Result<()> {
        let began = Instant::now();
        while let Some(patience) = patience.filter(|_| self.view.stale) {
            ensure!(
                began.elapsed() < patience,
                "no node was restarted, because the node that was asked could not read the store in time for {patience:?}"
            );
            sleep(POLL).await;
            _ = self.look().await;
        }
        ensure!(
            self.view.inherited.is_empty(),
            "no node was restarted, because these have not run since the bucket was restored, and their machines may be \
             serving the cluster that was backed up: {}. Start each on this bucket, or run `windlass upgrade forget NAME`",
            self.view.inherited.join(", ")
        );
        Ok(())
    }

    /// Fails if a member can be reached only in a way that the token must not take.
    pub fn check_tls(&self) -> Result<()> {
        match self.view.nodes.iter().find(|node| !self.client.may_tell(&node.url)) {
            Some(NodeView { name, url, .. }) => bail!(
                "a roll asks each node at its own URL, and that of {name} has no TLS. The token was given for https, so \
                 it is not sent there. If this network may carry it in clear, pass --url {url}"
            ),
            None => Ok(()),
        }
    }

    /// The members that answer at their URL, the likeliest first.
    fn state_holders(&self) -> impl Stream<Item = Client> {
        let mut members: Vec<_> = self.view.nodes.iter().collect();
        members
            .sort_by_key(|node| (node.state != "active", u16::MAX - node.level, u64::MAX - node.incarnation));
        stream::iter(members).take(MOST_ASKED).filter_map(async |node| {
            let client = self.at(node);
            client.is_of(&self.view).await.then_some(client)
        })
    }

    /// The latest roll. The outer `None` means that no node could say.
    pub async fn read_roll(&self) -> Option<Option<Roll>> {
        let mut holders = pin!(self.state_holders());
        while let Some(client) = holders.next().await {
            if let Ok(roll) = client.json(client.request(Method::GET, ROLL)).await {
                return Some(roll);
            }
        }
        None
    }

    /// Saves the roll in place of the one that `follows` drove. Returns whether any node could.
    pub async fn save_roll(&self, roll: &Roll, follows: &str) -> Result<bool> {
        let mut holders = pin!(self.state_holders());
        while let Some(client) = holders.next().await {
            let request = client.request(Method::PUT, ROLL).query(&[("follows", follows)]).json(roll);
            match request.timeout(PATIENCE).send().await.map(|response| response.status()) {
                Ok(StatusCode::CONFLICT) => {
                    bail!("the roll has been taken over by another command, or ended")
                }
                Ok(status) if status.is_success() => return Ok(true),
                _ => {}
            }
        }
        Ok(false)
    }

    /// Ends the roll's hold and leaves no roll stored. Returns whether any node could, or found no hold to end.
    pub async fn forget_roll(&self) -> bool {
        let mut holders = pin!(self.state_holders());
        while let Some(client) = holders.next().await {
            let request = client.request(Method::DELETE, "/api/upgrade/holds").query(&[("name", Hold::ROLL)]);
            let status = request.timeout(PATIENCE).send().await.map(|response| response.status());
            if status.is_ok_and(|status| status.is_success() || status == StatusCode::NOT_FOUND) {
                return true;
            }
        }
        false
    }
}
