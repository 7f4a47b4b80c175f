//! `windlass token`.

use anyhow::Result;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

use super::change;
use crate::client::Client;
use crate::columns::align;

const PATH: &str = "/api/v3/configure/token";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the scoped tokens, without their secrets
    List,
    /// Make a token and print it. It cannot be shown again
    Create {
        name: String,
        /// Databases that it may query, or '*' for all
        #[arg(long, value_name = "DB,...", value_delimiter = ',', required_unless_present = "write")]
        read: Vec<String>,
        /// Databases that it may write to, or '*' for all
        #[arg(long, value_name = "DB,...", value_delimiter = ',')]
        write: Vec<String>,
    },
    /// Make a token useless, on every node and at once
    Revoke { name: String },
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    created_at: String,
    permissions: Vec<Permission>,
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
                [
                    token.name,
                    token.created_at,
                    token.permissions.iter().map(grant).collect::<Vec<_>>().join("; "),
                ]
            };
            print!("{}", align(&client.get::<Vec<_>>(PATH).await?.into_iter().map(row).collect::<Vec<_>>()));
        }
        Command::Create { name, read, write } => {
            let permissions = [("read", read), ("write", write)]
                .map(|(action, names)| json!({"resource_names": names, "actions": [action]}));
            let request = client
                .request(Method::POST, PATH)
                .json(&json!({"token_name": name, "permissions": permissions}));
            println!("{}", client.json::<Created>(request).await?.token);
        }
        Command::Revoke { name } => change(client, Method::DELETE, PATH, json!({"token_name": name})).await?,
    }
    Ok(())
}
