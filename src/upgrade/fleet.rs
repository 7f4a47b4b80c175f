//! A cluster whose nodes come and go, as seen through whichever of them answers.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use reqwest::{Method, StatusCode};
use windlass_roll::Roll;
use windlass_server::api::{ClusterView, NodeView};

use super::questions::PATIENCE;
use crate::client::Client;

const ROLL: &str = "/api/upgrade/roll";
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
            match async { anyhow::Ok(client.send(request).await?.json().await?) }.await {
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

    pub async fn is_ready(&self, node: &NodeView) -> bool {
        let client = self.at(node);
        node.state == "active"
            && client.send(client.request(Method::GET, "/ready").timeout(PATIENCE)).await.is_ok()
    }

    /// Gives one of the orders that every release takes.
    pub async fn order(&mut self, action: &str) -> Result<()> {
        self.look().await?;
        super::order(&self.client, action, &[])
            .await
            .map(drop)
            .with_context(|| format!("cannot {action} the level"))
    }

    /// The members that may know of rolls, the likeliest first.
    fn state_holders(&self) -> Vec<Client> {
        let mut members: Vec<_> = self.view.nodes.iter().collect();
        members
            .sort_by_key(|node| (node.state != "active", u16::MAX - node.level, u64::MAX - node.incarnation));
        members.into_iter().take(MOST_ASKED).map(|node| self.at(node)).collect()
    }

    /// The latest roll. The outer `None` means that no node could say, as none of release 0.4.0 or earlier can.
    pub async fn read_roll(&self) -> Option<Option<Roll>> {
        for client in self.state_holders() {
            if let Ok(roll) = client.json(client.request(Method::GET, ROLL)).await {
                return Some(roll);
            }
        }
        None
    }

    /// Saves the roll in place of the one that `follows` drove. Returns whether any node could.
    pub async fn save_roll(&self, roll: &Roll, follows: &str) -> Result<bool> {
        for client in self.state_holders() {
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
}
