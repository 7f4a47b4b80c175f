//! What an operator can see and stop from any node: the whole cluster's queries, and each database's usage.
//!
//! The messages are JSON, and fields are only ever added.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Database, Token};
use windlass_gather::NodeReply;

use crate::bindings::Departures;
use crate::{Descriptions, Engine, Error, Permit, SampledQuery, Usage};

/// What one node asks of all.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(tag = "ask", rename_all = "snake_case")]
pub enum Ask {
    Queries,
    Kill {
        id: u64,
    },
    /// Nodes before release 0.6.0 ask by name, and answer so whatever they are asked.
    Usage {
        #[serde(default)]
        by_id: bool,
    },
    /// Takes the values that are bound to a prepared statement. Nodes before release 0.7.0 do not answer.
    Binding {
        statement: String,
        #[serde(default)]
        run: u64,
    },
    /// Removes those that this run took.
    Unbind {
        run: u64,
    },
    /// Takes the one run of the values that a handle holds. Nodes before release 0.8.1 do not answer this, nor the next.
    Run {
        binding: u64,
    },
    /// Hands over the runs that a leaving node has left.
    KeepRuns {
        bindings: Vec<u64>,
    },
    /// How a prepared statement's result has been described. Nodes before release 0.9.0 do not answer.
    Descriptions {
        statement: u64,
    },
    /// Its recent queries, by shape. Nor do they answer this.
    Sample,
}

/// One node's answer, or all of them together.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Report {
    /// Those that are running, oldest first, or the one that was killed.
    pub queries: Vec<RunningQuery>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub usage: BTreeMap<String, Usage>,
    /// [`Self::named`] moves these to `usage`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    usage_by_id: Vec<(u32, Usage)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) bindings: Vec<String>,
    /// As of when each of those was bound.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) bound_after: Vec<Departures>,
    /// Whether an earlier run had taken any of them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_spent: bool,
    /// The age of the oldest of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) bound_ago: Option<Duration>,
    /// The least age of any values that a node with none may have had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) forgotten_ago: Option<Duration>,
    /// Whether any node had the run that was asked for.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) had_run: bool,
    #[serde(skip_serializing_if = "Descriptions::is_empty")]
    pub(crate) descriptions: Descriptions,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sample: Vec<SampledQuery>,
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
                Ok(Self {
                    queries,
                    usage,
                    usage_by_id,
                    bindings,
                    bound_after,
                    is_spent,
                    bound_ago,
                    forgotten_ago,
                    had_run,
                    descriptions,
                    sample,
                    ..
                }) => {
                    all.sample.extend(sample);
                    all.descriptions.extend(descriptions);
                    all.had_run |= had_run;
                    all.bound_ago = all.bound_ago.max(bound_ago);
                    all.forgotten_ago = all.forgotten_ago.into_iter().chain(forgotten_ago).min();
                    all.is_spent |= is_spent;
                    all.bound_after.extend(bound_after);
                    all.bindings.extend(bindings);
                    all.usage_by_id.extend(usage_by_id);
                    all.queries
                        .extend(queries.into_iter().map(|it| RunningQuery { node: node.clone(), ..it }));
                    usage
                        .into_iter()
                        .for_each(|(database, usage)| *all.usage.entry(database).or_default() += usage);
                }
                Err(why) => drop(all.silent_nodes.insert(node, why)),
            }
        }
        all.sample = SampledQuery::merge(all.sample);
        all.queries.sort_by(|one, other| other.seconds.total_cmp(&one.seconds));
        all
    }

    /// With each database's usage under the name that it has in `catalog`.
    #[must_use]
    pub fn named(mut self, catalog: &Catalog) -> Self {
        for (id, usage) in std::mem::take(&mut self.usage_by_id) {
            let is_named =
                |it: &&Arc<Database>| catalog.database_named(&it.name).is_some_and(|named| named.id == it.id);
            if let Some(database) = catalog.database(DatabaseId(id)).filter(is_named) {
                *self.usage.entry(database.name.to_string()).or_default() += usage;
            }
        }
        self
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
            Ask::Binding { statement, run } => {
                entries.clear();
                if let Some(binding) = self.shared.bindings.take(&statement, run) {
                    report.is_spent = binding.is_spent;
                    report.bindings.push(binding.bound);
                    report.bound_after.push(binding.departures);
                    report.bound_ago = Some(binding.at.elapsed());
                } else {
                    report.forgotten_ago = self.shared.bindings.forgotten_age(&statement);
                }
            }
            Ask::Run { binding } => {
                entries.clear();
                report.had_run = self.shared.spent.take(binding);
            }
            Ask::KeepRuns { bindings } => {
                entries.clear();
                bindings.into_iter().for_each(|it| self.shared.spent.allow(it));
            }
            Ask::Descriptions { statement } => {
                entries.clear();
                report.descriptions = self.shared.described.of(statement);
            }
            Ask::Sample => {
                entries.clear();
                report.sample = self.shared.running.sample.list();
            }
            Ask::Unbind { run } => {
                entries.clear();
                self.shared.bindings.remove_taken(run);
            }
            Ask::Usage { by_id } => {
                entries.clear();
                for (id, name, usage) in self.usage().all() {
                    match by_id {
                        true => report.usage_by_id.push((id.0, usage)),
                        false => *report.usage.entry(name.to_string()).or_default() += usage,
                    }
                }
            }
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

    /// Whether any query is running under a token that the catalog could take away, and that `is_meant`.
    pub fn runs_for_token(&self, is_meant: impl Fn(&Token) -> bool) -> bool {
        self.shared.running.list().iter().any(|entry| entry.origin.token.as_deref().is_some_and(&is_meant))
    }

    /// While this is set, such queries hand out nothing.
    pub fn doubt_tokens(&self, is_in_doubt: bool) {
        self.shared.running.doubt.send_if_modified(|was| std::mem::replace(was, is_in_doubt) != is_in_doubt);
    }

    /// Ends each such query that has run for `age`.
    pub fn end_older_than(&self, age: Duration, why: &Error) {
        for entry in self.shared.running.list() {
            if entry.origin.token.is_some() && entry.since.elapsed() >= age {
                entry.end(why.clone());
            }
        }
    }

    /// Ends each such query that `check` refuses, given its permit.
    pub fn end_unless(&self, check: impl Fn(&Permit) -> Result<(), Error>) {
        for entry in self.shared.running.list() {
            if let Some(Err(why)) = entry.origin.token.as_ref().map(&check) {
                entry.end(why);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_go_by_name_understand_the_question_for_usage_and_are_understood() {
        #[derive(Deserialize)]
        #[serde(tag = "ask", rename_all = "snake_case")]
        enum Earlier {
            Usage,
        }
        assert!(serde_json::from_slice::<Earlier>(&Ask::Usage { by_id: true }.encode()).is_ok());
        assert!(matches!(serde_json::from_str(r#"{"ask":"usage"}"#), Ok(Ask::Usage { by_id: false })));
    }
}
