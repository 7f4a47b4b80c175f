//! `windlass table`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::{InTable, change, print_rows};
use crate::client::Client;

const PATH: &str = "/api/v3/configure/table";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a database's tables
    List {
        /// The database
        #[arg(long, short, env = "WINDLASS_DB")]
        db: String,
    },
    /// Show a table's columns, descriptions and retention
    Show(InTable),
    /// Create a table, to fix the types of its columns before the first write does
    Create {
        #[command(flatten)]
        target: InTable,
        /// Names of tags
        #[arg(long, value_delimiter = ',')]
        tags: Vec<String>,
        /// Fields, each of type float64, int64, uint64, bool or utf8
        #[arg(long, value_name = "NAME:TYPE", value_delimiter = ',', value_parser = field)]
        fields: Vec<Value>,
        /// How long its data is kept, such as 30d [default: as its database says]
        #[arg(long, value_name = "PERIOD")]
        retention: Option<String>,
    },
    /// Set how long a table keeps its data. What is older is deleted
    Retain {
        #[command(flatten)]
        target: InTable,
        /// Such as 12h, 30d, 2y or forever; or inherit, to follow the database again
        period: String,
    },
    /// Describe a table or one of its columns. An empty text removes the earlier one
    Describe {
        #[command(flatten)]
        target: InTable,
        column: Option<String>,
        #[arg(long, required_unless_present = "unit")]
        description: Option<String>,
        #[arg(long)]
        unit: Option<String>,
    },
    /// Delete a table and all its data
    Drop(InTable),
}

fn field(text: &str) -> Result<Value, &'static str> {
    text.rsplit_once(':').map(|(name, kind)| json!({"name": name, "type": kind})).ok_or("expected NAME:TYPE")
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    let (method, path, target, mut keys) = match command {
        Command::List { db } => return list(client, &db).await,
        Command::Show(target) => return show(client, &target.db, &target.table).await,
        Command::Create { target, tags, fields, retention } => (
            Method::POST,
            PATH,
            target,
            json!({"tags": tags, "fields": fields, "retention_period": retention}),
        ),
        Command::Retain { target, period } if period == "inherit" => {
            (Method::DELETE, "/api/v3/configure/table/retention_period", target, json!({}))
        }
        Command::Retain { target, period } => {
            (Method::PUT, PATH, target, json!({"retention_period": period}))
        }
        Command::Describe { target, column, description, unit } => (
            Method::PUT,
            "/api/v3/configure/description",
            target,
            json!({"column": column, "description": description, "unit": unit}),
        ),
        Command::Drop(target) => (Method::DELETE, PATH, target, json!({})),
    };
    (keys["db"], keys["table"]) = (target.db.into(), target.table.into());
    change(client, method, path, keys).await
}

pub async fn list(client: &Client, database: &str) -> Result<()> {
    let rows: Vec<_> = client.json(client.request(Method::GET, PATH).query(&[("db", database)])).await?;
    print_rows(&rows, &["table"]);
    Ok(())
}

pub async fn show(client: &Client, database: &str, table: &str) -> Result<()> {
    let request = client.request(Method::GET, PATH).query(&[("db", database), ("table", table)]);
    let [table]: [Value; 1] = client.json(request).await?;
    for (key, label) in [("description", "Description"), ("unit", "Unit"), ("retention_period", "Retention")]
    {
        table[key].as_str().into_iter().for_each(|text| println!("{label}: {text}"));
    }
    print_rows(
        table["columns"].as_array().map_or(&[], Vec::as_slice),
        &["name", "type", "unit", "description"],
    );
    Ok(())
}
