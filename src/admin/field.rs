//! `windlass field`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use super::{InTable, change, order};
use crate::client::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Delete a field and its values. A later write may use the name again, with any type
    Drop {
        #[command(flatten)]
        target: InTable,
        #[arg(required_unless_present = "pattern")]
        field: Option<String>,
        /// Delete every field whose whole name fits this, in which * stands for any text, such as 'evt_*'
        #[arg(long = "match", conflicts_with = "field")]
        pattern: Option<String>,
    },
    /// Give a field and its values a new name. A later write to the old name makes a new field
    Rename {
        #[command(flatten)]
        target: InTable,
        field: String,
        new_name: String,
    },
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    const PATH: &str = "/api/v3/configure/field";
    match command {
        Command::Drop { target: InTable { db, table }, field, pattern } => {
            let keys = json!({"db": db, "table": table, "field": field, "match": pattern});
            let answer = order(client, Method::DELETE, PATH, keys).await?;
            if pattern.is_some() {
                println!("dropped {} fields", answer["dropped"]);
            }
            Ok(())
        }
        Command::Rename { target: InTable { db, table }, field, new_name } => {
            let keys = json!({"db": db, "table": table, "field": field, "new_name": new_name});
            change(client, Method::PUT, PATH, keys).await
        }
    }
}
