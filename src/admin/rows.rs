//! `windlass delete`.

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::{Map, json};

use super::undo::{When, report};
use super::{InTable, order};
use crate::client::Connection;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: InTable,

    /// The first time to delete, such as 2025-03-01T00:00:00Z
    #[arg(long, value_name = "TIME")]
    start: Option<String>,

    /// The first time to keep
    #[arg(long, value_name = "TIME")]
    stop: Option<String>,

    /// Delete only rows with this tag. A row must have all that are given
    #[arg(long = "tag", value_name = "NAME=VALUE", value_parser = tag)]
    tags: Vec<(String, String)>,

    /// Delete only the series that have this tag, whatever its value
    #[arg(long = "has-tag", value_name = "NAME")]
    present: Vec<String>,

    #[command(flatten)]
    when: When,

    #[command(flatten)]
    connection: Connection,
}

fn tag(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

pub async fn run(args: Args) -> Result<()> {
    let Args { target: InTable { db, table }, start, stop, tags: given, present, when, connection } = args;
    let mut tags = Map::new();
    let valued = given.into_iter().map(|(name, value)| (name, json!(value)));
    for (name, value) in valued.chain(present.into_iter().map(|name| (name, json!(true)))) {
        ensure!(
            tags.insert(name.clone(), value).is_none(),
            "the tag {name} is given twice: delete one value at a time"
        );
    }
    let client = connection.open()?.best_informed().await?;
    let keys =
        json!({"db": db, "table": table, "start": start, "stop": stop, "tags": tags, "now": when.key()});
    let answer = send_delete(&client, keys).await?;
    if when.key().is_some() {
        println!(
            "deleted the rows; this is final, but backups and databases that were restored earlier keep them"
        );
    } else if answer["undo_until"].is_string() {
        report(&answer, "deleted the rows", &["undelete", "--db", &db, &table]);
    }
    Ok(())
}

pub async fn send_delete(
    client: &crate::client::Client,
    mut keys: serde_json::Value,
) -> Result<serde_json::Value> {
    let delete = |keys| order(client, Method::POST, "/api/v3/delete", keys);
    match delete(keys.clone()).await {
        // Up to release 0.7.0 every deletion is final.
        Err(refusal) if format!("{refusal:#}").contains("unknown field `now`") => {
            keys["now"].take();
            delete(keys).await
        }
        answer => answer,
    }
}
