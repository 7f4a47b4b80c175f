//! `windlass token`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{change, order};
use crate::client::Client;
use crate::columns::align;

const PATH: &str = "/api/v3/configure/token";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the tokens, without their secrets
    List,
    /// Make a token and print it. It cannot be shown again
    Create {
        name: String,
        /// Databases that it may query, or '*' for all
        #[arg(long, value_name = "DB,...", value_delimiter = ',', required_unless_present_any = ["write", "operator"])]
        read: Vec<String>,
        /// Databases that it may write to, or '*' for all
        #[arg(long, value_name = "DB,...", value_delimiter = ',')]
        write: Vec<String>,
        /// It may do all that the operator's own token may. Its name is shown in system.audit
        #[arg(long, conflicts_with_all = ["read", "write"])]
        operator: bool,
        /// How long it works, such as 8h or 90d [default: until it is revoked]
        #[arg(long, value_name = "PERIOD", value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
        #[command(flatten)]
        limits: Limits,
    },
    /// Change a token's limits, which hold for the whole cluster. Past them it gets 503
    #[command(group = clap::ArgGroup::new("any").args(["points_per_second", "queries"]).required(true).multiple(true))]
    Limit {
        name: String,
        #[command(flatten)]
        limits: Limits,
    },
    /// Make a token useless, on every node and at once
    Revoke { name: String },
}

#[derive(clap::Args)]
pub struct Limits {
    /// The most field values that it may write in a second, in the whole cluster, or none
    #[arg(long, value_name = "N", value_parser = super::database::limit)]
    points_per_second: Option<Value>,
    /// The most queries that it may run at once, in the whole cluster, or none
    #[arg(long, value_name = "N", value_parser = super::database::limit)]
    queries: Option<Value>,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    created_at: String,
    permissions: Vec<Permission>,
    #[serde(default)]
    operator: bool,
    expiry: Option<String>,
    points_per_second: Option<u64>,
    queries: Option<u64>,
}

#[derive(Deserialize)]
pub(super) struct Permission {
    resource_names: Vec<String>,
    actions: Vec<String>,
}

#[derive(Deserialize)]
struct Created {
    token: String,
}

pub(super) fn permissions(read: Vec<String>, write: Vec<String>) -> [Value; 2] {
    [("read", read), ("write", write)]
        .map(|(action, names)| json!({"resource_names": names, "actions": [action]}))
}

pub(super) fn in_words(permissions: &[Permission]) -> String {
    let grant = |each: &Permission| format!("{} {}", each.actions.join("+"), each.resource_names.join(","));
    Vec::from_iter(permissions.iter().map(grant)).join("; ")
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    match command {
        Command::List => {
            let row = |token: Listed| {
                let may = if token.operator { "operator".into() } else { in_words(&token.permissions) };
                let expiry = token.expiry.map(|time| format!("expires {time}"));
                let limits =
                    [(token.points_per_second, "points a second"), (token.queries, "queries at once")];
                let limits = limits.map(|(limit, what)| Some(format!("at most {} {what}", limit?)));
                let terms = Vec::from_iter([expiry].into_iter().chain(limits).flatten());
                [token.name, token.created_at, may, terms.join(", ")]
            };
            print!("{}", align(&client.get::<Vec<_>>(PATH).await?.into_iter().map(row).collect::<Vec<_>>()));
        }
        Command::Create { name, read, write, operator, expires, limits } => {
            let keys = json!({
                "token_name": name,
                "permissions": permissions(read, write),
                "operator": operator.then_some(true),
                "expiry_secs": expires.map(|period| period.as_secs()),
                "points_per_second": limits.points_per_second,
                "queries": limits.queries,
            });
            let created: Created = serde_json::from_value(order(client, Method::POST, PATH, keys).await?)?;
            println!("{}", created.token);
        }
        Command::Limit { name, limits: Limits { points_per_second, queries } } => {
            let keys =
                json!({"token_name": name, "points_per_second": points_per_second, "queries": queries});
            change(client, Method::PUT, &format!("{PATH}/limits"), keys).await?
        }
        Command::Revoke { name } => change(client, Method::DELETE, PATH, json!({"token_name": name})).await?,
    }
    Ok(())
}
