//! `windlass group`.

use anyhow::Result;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

use super::change;
use super::token::{Permission, in_words, permissions};
use crate::client::Client;
use crate::columns::align;

const PATH: &str = "/api/v3/configure/group";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the groups and their grants
    List,
    /// Give a group these grants, in place of any that it has
    Set {
        /// Exactly as the issuer's tokens have it in their `groups` claim
        name: String,
        /// Databases that its members may query, or '*' for all
        #[arg(long, value_name = "DB,...", value_delimiter = ',', required_unless_present = "write")]
        read: Vec<String>,
        /// Databases that they may write to, or '*' for all
        #[arg(long, value_name = "DB,...", value_delimiter = ',')]
        write: Vec<String>,
    },
    /// Take all of a group's grants away, also from its members' running queries
    Remove { name: String },
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    set_at: String,
    permissions: Vec<Permission>,
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    match command {
        Command::List => {
            let row = |group: Listed| [group.name, group.set_at, in_words(&group.permissions)];
            print!("{}", align(&Vec::from_iter(client.get::<Vec<_>>(PATH).await?.into_iter().map(row))));
            Ok(())
        }
        Command::Set { name, read, write } => {
            change(client, Method::PUT, PATH, json!({"name": name, "permissions": permissions(read, write)}))
                .await
        }
        Command::Remove { name } => change(client, Method::DELETE, PATH, json!({"name": name})).await,
    }
}
