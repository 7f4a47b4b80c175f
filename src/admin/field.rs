//! `windlass field`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use super::{InTable, change};
use crate::client::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Delete a field and its values. A later write may use the name again, with any type
    Drop {
        #[command(flatten)]
        target: InTable,
        field: String,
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
    let (method, InTable { db, table }, field, new_name) = match command {
        Command::Drop { target, field } => (Method::DELETE, target, field, None),
        Command::Rename { target, field, new_name } => (Method::PUT, target, field, Some(new_name)),
    };
    let keys = json!({"db": db, "table": table, "field": field, "new_name": new_name});
    change(client, method, "/api/v3/configure/field", keys).await
}
