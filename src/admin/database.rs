//! `windlass database`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::{change, order, print_rows};
use crate::client::Client;

const PATH: &str = "/api/v3/configure/database";
const NAME: &str = "iox::database";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the databases, with their retention periods and limits
    List,
    /// Create a database. The first write does so too
    Create {
        name: String,
        /// How long its data is kept, such as 30d [default: forever]
        #[arg(long, value_name = "PERIOD")]
        retention: Option<String>,
    },
    /// Set how long a database keeps its data. What is older is deleted at once and for good, from every table
    /// without a period of its own, so set those first
    Retain {
        name: String,
        /// Such as 12h, 30d, 2y or forever
        period: String,
    },
    /// Bound a database's schema. Lines that would add more get 400, and nothing that is there is removed
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Limit {
        name: String,
        /// The most tags and fields in each table, or none
        #[arg(long, group = "limits", value_name = "N", value_parser = limit)]
        columns: Option<Value>,
        /// The most tables, or none
        #[arg(long, group = "limits", value_name = "N", value_parser = limit)]
        tables: Option<Value>,
    },
    /// Delete a database and all its data, and take its name out of the tokens
    Drop {
        name: String,
        /// Leave the tokens as they are, so that they work for the next database of this name
        #[arg(long)]
        keep_tokens: bool,
    },
}

fn limit(text: &str) -> Result<Value, String> {
    match text {
        "none" => Ok(text.into()),
        _ => text.parse::<u64>().map(Value::from).map_err(|_| "give a whole number, or none".into()),
    }
}

pub async fn names(client: &Client) -> Result<Vec<String>> {
    let rows: Vec<Value> = client.get(PATH).await?;
    Ok(rows.iter().filter_map(|row| row[NAME].as_str().map(String::from)).collect())
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    let (method, name, period) = match command {
        Command::List => return list(client).await,
        Command::Create { name, retention } => (Method::POST, name, retention),
        Command::Retain { name, period } => (Method::PUT, name, Some(period)),
        Command::Limit { name, columns, tables } => {
            let keys = json!({"db": name, "columns": columns, "tables": tables});
            return change(client, Method::PUT, &format!("{PATH}/limits"), keys).await;
        }
        Command::Drop { name, keep_tokens } => return remove(client, &name, keep_tokens).await,
    };
    change(client, method, PATH, json!({"db": name, "retention_period": period})).await
}

async fn list(client: &Client) -> Result<()> {
    let mut rows: Vec<Value> = client.get(PATH).await?;
    for row in &mut rows {
        let limits = [("table_limit", "tables"), ("column_limit", "columns a table")];
        let limits =
            limits.map(|(key, what)| row[key].as_u64().map(|limit| format!("at most {limit} {what}")));
        row["limits"] = limits.into_iter().flatten().collect::<Vec<_>>().join(", ").into();
    }
    print_rows(&rows, &[NAME, "retention_period", "limits"]);
    Ok(())
}

async fn remove(client: &Client, name: &str, keep_tokens: bool) -> Result<()> {
    let keys = json!({"db": name, "keep_tokens": keep_tokens.then_some(true)});
    let answer = order(client, Method::DELETE, PATH, keys).await?;
    let news = [
        ("tokens_changed", "its name was taken out of these tokens"),
        ("tokens_kept", "these tokens still name it, and work for the next database of that name"),
    ];
    for (key, what) in news {
        let tokens: Vec<_> = answer[key].as_array().into_iter().flatten().filter_map(Value::as_str).collect();
        if !tokens.is_empty() {
            println!("{what}: {}", tokens.join(", "));
        }
    }
    Ok(())
}
