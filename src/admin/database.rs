//! `windlass database`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::{change, print_rows};
use crate::client::Client;

const PATH: &str = "/api/v3/configure/database";
const NAME: &str = "iox::database";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the databases, with their retention periods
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
    /// Delete a database and all its data
    Drop { name: String },
}

pub async fn names(client: &Client) -> Result<Vec<String>> {
    let rows: Vec<Value> = client.get(PATH).await?;
    Ok(rows.iter().filter_map(|row| row[NAME].as_str().map(String::from)).collect())
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    let (method, name, period) = match command {
        Command::List => {
            return client.get(PATH).await.map(|rows: Vec<_>| print_rows(&rows, &[NAME, "retention_period"]));
        }
        Command::Create { name, retention } => (Method::POST, name, retention),
        Command::Retain { name, period } => (Method::PUT, name, Some(period)),
        Command::Drop { name } => (Method::DELETE, name, None),
    };
    change(client, method, PATH, json!({"db": name, "retention_period": period})).await
}
