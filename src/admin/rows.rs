//! `windlass delete`.

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::{Map, json};

use super::{InTable, change};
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

    #[command(flatten)]
    connection: Connection,
}

fn tag(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

pub async fn run(args: Args) -> Result<()> {
    let Args { target: InTable { db, table }, start, stop, tags: given, connection } = args;
    let mut tags = Map::new();
    for (name, value) in given {
        ensure!(
            tags.insert(name.clone(), value.into()).is_none(),
            "the tag {name} is given twice: delete one value at a time"
        );
    }
    let keys = json!({"db": db, "table": table, "start": start, "stop": stop, "tags": tags});
    change(&connection.open()?.best_informed().await?, Method::POST, "/api/v3/delete", keys).await
}
