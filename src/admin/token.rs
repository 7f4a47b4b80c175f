//! `windlass token`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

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
    },
    /// Make a token useless, on every node and at once
    Revoke { name: String },
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    created_at: String,
    permissions: Vec<Permission>,
    #[serde(default)]
    operator: bool,
    expiry: Option<String>,
}

#[derive(Deserialize)]
struct Permission {
    resource_names: Vec<String>,
    actions: Vec<String>,
}

#[derive(Deserialize)]
struct Created {
    token: String,
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    match command {
        Command::List => {
            let row = |token: Listed| {
                let grant = |each: &Permission| {
                    format!("{} {}", each.actions.join("+"), each.resource_names.join(","))
                };
                let grants: Vec<_> = token.permissions.iter().map(grant).collect();
                let may = if token.operator { "operator".into() } else { grants.join("; ") };
                let expiry = token.expiry.map(|time| format!("expires {time}"));
                [token.name, token.created_at, may, expiry.unwrap_or_default()]
            };
            print!("{}", align(&client.get::<Vec<_>>(PATH).await?.into_iter().map(row).collect::<Vec<_>>()));
        }
        Command::Create { name, read, write, operator, expires } => {
            let permissions = [("read", read), ("write", write)]
                .map(|(action, names)| json!({"resource_names": names, "actions": [action]}));
            let keys = json!({
                "token_name": name,
                "permissions": permissions,
                "operator": operator.then_some(true),
                "expiry_secs": expires.map(|period| period.as_secs()),
            });
            let created: Created = serde_json::from_value(order(client, Method::POST, PATH, keys).await?)?;
            println!("{}", created.token);
        }
        Command::Revoke { name } => change(client, Method::DELETE, PATH, json!({"token_name": name})).await?,
    }
    Ok(())
}
