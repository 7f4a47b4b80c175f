//! What an operator can see and stop from any node: the whole cluster's queries, and each database's usage.
//!
//! The messages are JSON, and fields are only ever added.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use windlass_catalog::Token;
use windlass_gather::NodeReply;

use crate::{Engine, Error, Usage};

/// What one node asks of all.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(tag = "ask", rename_all = "snake_case")]
pub enum Ask {
    Queries,
    Kill { id: u64 },
    Usage,
}

/// One node's answer, or all of them together.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Report {
    /// Those that are running, oldest first, or the one that was killed.
    pub queries: Vec<RunningQuery>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub usage: BTreeMap<String, Usage>,
    /// Why each of these nodes is left out.
    pub silent_nodes: BTreeMap<String, String>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct RunningQuery {
    pub id: u64,
    pub node: String,
    pub database: String,
    pub token: String,
    pub address: String,
    pub seconds: f64,
    pub memory_bytes: u64,
    /// Only the start of a long one.
    pub text: String,
}

impl Ask {
    pub fn encode(self) -> Bytes {
        serde_json::to_vec(&self).expect("it is plain data").into()
    }
}

impl Report {
    pub fn of_all(replies: Vec<NodeReply>) -> Self {
        let mut all = Self::default();
        for (node, reply) in replies {
            let read = |reply: Bytes| {
                serde_json::from_slice(&reply).map_err(|_| "it does not know the question".into())
            };
            match reply.and_then(read) {
                Ok(Self { queries, usage, .. }) => {
                    all.queries
                        .extend(queries.into_iter().map(|it| RunningQuery { node: node.clone(), ..it }));
                    usage
                        .into_iter()
                        .for_each(|(database, usage)| *all.usage.entry(database).or_default() += usage);
                }
                Err(why) => drop(all.silent_nodes.insert(node, why)),
            }
        }
        all.queries.sort_by(|one, other| other.seconds.total_cmp(&one.seconds));
        all
    }
}

impl Engine {
    /// This node's reply to an encoded [`Ask`]. It is empty if that is of a later release.
    pub fn report(&self, ask: &[u8]) -> Bytes {
        let Ok(ask) = serde_json::from_slice(ask) else { return Bytes::new() };
        let (mut report, mut entries) = (Report::default(), self.shared.running.list());
        match ask {
            Ask::Queries => {}
            Ask::Kill { id } => {
                entries.retain(|entry| entry.id == id);
                entries
                    .iter()
                    .for_each(|entry| entry.end(Error::Invalid("an operator killed the query".into())));
            }
            Ask::Usage => (report.usage, entries) = (self.usage().all().into_iter().collect(), Vec::new()),
        }
        report.queries.extend(entries.iter().map(|entry| RunningQuery {
            id: entry.id,
            node: String::new(),
            database: entry.request.database.clone(),
            token: entry.origin.token_name().into(),
            address: entry.origin.address.map(|address| address.to_string()).unwrap_or_default(),
            seconds: entry.since.elapsed().as_secs_f64(),
            memory_bytes: entry.memory.used() as u64,
            text: entry.short_text().into(),
        }));
        serde_json::to_vec(&report).expect("it is plain data").into()
    }

    /// Ends the running queries of each scoped token that `is_valid` no longer accepts for their database.
    pub fn end_unless(&self, is_valid: impl Fn(&Token, &str) -> bool) {
        for entry in self.shared.running.list() {
            if entry.origin.token.as_deref().is_some_and(|token| !is_valid(token, &entry.request.database)) {
                entry.end(Error::Denied("the query's token is no longer valid".into()));
            }
        }
    }
}
