//! The queries that the cluster's nodes have answered lately. Asking for them is all that a rehearsal wants of a node.

use anyhow::{Result, bail};
use reqwest::{Method, StatusCode};
use windlass_local::Role;
use windlass_sql::{Report, SampledQuery};

use super::probes::Probe;
use crate::client::{Client, Connection, reason};
use crate::up::fork::Source;

const PATH: &str = "/api/queries/sample";
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(30);
/// They are asked several times of each fork, so only as many are taken as ran for this long together.
const MOST_SECONDS: f64 = 10.0;

/// What to ask, and what to say of that in the report.
pub struct Recent {
    pub probes: Vec<Probe>,
    pub note: String,
}

impl Recent {
    fn none(why: &str) -> Self {
        Self { probes: Vec::new(), note: format!("The clients' recent queries were not asked, since {why}.") }
    }

    pub async fn of(source: &Source, connection: &Connection) -> Result<Self> {
        let client = match &source.local {
            Some(local) => match local.with_role(Role::Node).find(|it| it.running_pid().is_some()) {
                Some(node) => Client::local(connection.url().unwrap_or(&node.url), &local.token),
                None => return Ok(Self::none("no node is running")),
            },
            None if connection.url().is_some() => connection.open()?,
            None => return Ok(Self::none("no node was named with --url")),
        };
        let response = client.request(Method::GET, PATH).timeout(PATIENCE).send().await?;
        match response.status() {
            StatusCode::OK => Ok(Self::from(response.json::<Report>().await?)),
            StatusCode::METHOD_NOT_ALLOWED => Ok(Self::none("nodes before 0.9.0 keep none")),
            _ => bail!("{}", reason(response).await.0),
        }
    }
}

impl From<Report> for Recent {
    fn from(Report { sample, silent_nodes, .. }: Report) -> Self {
        let (all, mut left) = (sample.len(), MOST_SECONDS);
        let fits = |it: &SampledQuery| (it.seconds <= left).then(|| left -= it.seconds).is_some();
        let probe = |(SampledQuery { db, q, params, token, .. }, number)| Probe {
            params,
            ..Probe::new("recent query", &format!("{number} by {token}"), &db, q)
        };
        let probes = Vec::from_iter(sample.into_iter().filter(fits).zip(1_usize..).map(probe));
        let mut note = format!(
            "Of the {all} shapes of query that the nodes have answered lately, {} were asked",
            probes.len()
        );
        if probes.len() < all {
            note += "; the rest take too long, and can be given as --queries";
        }
        if !silent_nodes.is_empty() {
            note +=
                &format!("; those of {} are lacking", Vec::from_iter(silent_nodes.into_keys()).join(", "));
        }
        Self { probes, note: note + "." }
    }
}
