//! `windlass undelete`, and `windlass restore --at`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::{InTable, order};
use crate::client::Connection;

#[derive(clap::Args)]
pub struct UndeleteArgs {
    #[command(flatten)]
    target: InTable,

    #[command(flatten)]
    connection: Connection,
}

pub async fn undelete(
    UndeleteArgs { target: InTable { db, table }, connection }: UndeleteArgs,
) -> Result<()> {
    let client = connection.open()?.best_informed().await?;
    let answer = order(&client, Method::POST, "/api/v3/undelete", json!({"db": db, "table": table})).await?;
    for delete in answer["undeleted"].as_array().into_iter().flatten() {
        let times = ["start", "stop"]
            .into_iter()
            .filter_map(|key| Some(format!(" --{key} {}", delete[key].as_str()?)));
        let tags = delete["tags"].as_object().into_iter().flatten();
        let tags = tags.map(|(name, value)| match value.as_str() {
            Some(value) => format!(" --tag {name}={value}"),
            None => format!(" --has-tag {name}"),
        });
        println!("took back: delete {table}{}", String::from_iter(times.chain(tags)));
    }
    if let Some(lack) = answer["incomplete"].as_str() {
        println!("{lack}");
    }
    Ok(())
}

pub async fn restore(
    connection: Connection,
    db: &str,
    table: Option<&str>,
    at: &str,
    name: &str,
) -> Result<()> {
    let (client, keys) =
        (connection.open()?.best_informed().await?, json!({"db": db, "table": table, "at": at, "as": name}));
    let answer = order(&client, Method::POST, "/api/v3/restore", keys).await?;
    let cut = answer["as_of"].as_str().unwrap_or(at);
    println!("{name} now has {} tables of {db} as they were at {at}, by the cut of {cut}", answer["tables"]);
    if answer["had_retention"] == true {
        println!("its rows do not expire; `windlass database retention` gives it a period");
    }
    if let Some(lack) = answer["incomplete"].as_str() {
        println!("{lack}");
    }
    let left_out =
        Vec::from_iter(answer["left_out"].as_array().into_iter().flatten().filter_map(Value::as_str));
    if !left_out.is_empty() {
        println!("views and tables without time have no past, and were left out: {}", left_out.join(", "));
    }
    Ok(())
}
