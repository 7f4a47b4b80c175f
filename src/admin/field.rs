//! `windlass field`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use super::undo::{NewName, When, report, undrop};
use super::{InTable, change, order};
use crate::client::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Delete a field and its values. A later write may use the name again, with any type
    Drop {
        #[command(flatten)]
        target: InTable,
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        when: When,
    },
    /// Bring back the field that was last dropped under this name, or those of the last drop that fit a pattern
    Undrop {
        #[command(flatten)]
        target: InTable,
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        under: NewName,
    },
    /// Give a field and its values a new name. A later write to the old name makes a new field
    Rename {
        #[command(flatten)]
        target: InTable,
        field: String,
        new_name: String,
    },
}

#[derive(clap::Args)]
pub struct Which {
    #[arg(required_unless_present = "pattern")]
    field: Option<String>,
    /// Every field whose whole name fits this, in which * stands for any text, such as 'evt_*'
    #[arg(long = "match", conflicts_with = "field")]
    pattern: Option<String>,
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    const PATH: &str = "/api/v3/configure/field";
    match command {
        Command::Drop { target: InTable { db, table }, which: Which { field, pattern }, when } => {
            let keys = json!({"db": db, "table": table, "field": field, "match": pattern, "now": when.key()});
            let answer = order(client, Method::DELETE, PATH, keys).await?;
            let (removed, which) = match (&pattern, field.as_deref().unwrap_or_default()) {
                (Some(pattern), _) => {
                    (format!("dropped {} fields", answer["dropped"]), vec!["--match", pattern])
                }
                (None, field) => (format!("dropped the field {field}"), vec![field]),
            };
            report(&answer, &removed, &[vec!["field", "undrop", "--db", &db, &table], which].concat());
            Ok(())
        }
        Command::Undrop { target: InTable { db, table }, which: Which { field, pattern }, under } => {
            undrop(
                client,
                json!({"db": db, "table": table, "field": field, "match": pattern, "as": under.new_name}),
            )
            .await
        }
        Command::Rename { target: InTable { db, table }, field, new_name } => {
            let keys = json!({"db": db, "table": table, "field": field, "new_name": new_name});
            change(client, Method::PUT, PATH, keys).await
        }
    }
}
