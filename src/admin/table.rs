//! `windlass table`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::undo::{NewName, When, report, report_retention, undrop};
use super::{InTable, change, order, print_rows};
use crate::client::Client;

const PATH: &str = "/api/v3/configure/table";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a database's tables and views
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
    /// Set how long a table keeps its data. What is older is removed. For a day, setting the earlier period again brings it back
    Retain {
        #[command(flatten)]
        target: InTable,
        /// Such as 12h, 30d, 2y or forever; or inherit, to follow the database again
        period: String,
        #[command(flatten)]
        when: When,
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
    /// Delete a table and all its data. For a day, undrop brings it back
    Drop {
        #[command(flatten)]
        target: InTable,
        #[command(flatten)]
        when: When,
    },
    /// Bring back the table that was last dropped under this name
    Undrop {
        #[command(flatten)]
        target: InTable,
        #[command(flatten)]
        under: NewName,
    },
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
        Command::Retain { target, period, when } => return retain(client, target, period, when).await,
        Command::Describe { target, column, description, unit } => (
            Method::PUT,
            "/api/v3/configure/description",
            target,
            json!({"column": column, "description": description, "unit": unit}),
        ),
        Command::Drop { target: InTable { db, table }, when } => {
            let keys = json!({"db": db, "table": table, "now": when.key()});
            let answer = order(client, Method::DELETE, PATH, keys).await?;
            report(&answer, &format!("dropped the table {table}"), &["table", "undrop", "--db", &db, &table]);
            return Ok(());
        }
        Command::Undrop { target: InTable { db, table }, under } => {
            return undrop(client, json!({"db": db, "table": table, "as": under.new_name})).await;
        }
    };
    (keys["db"], keys["table"]) = (target.db.into(), target.table.into());
    change(client, method, path, keys).await
}

async fn retain(client: &Client, InTable { db, table }: InTable, period: String, when: When) -> Result<()> {
    let (method, path, period) = match &*period {
        "inherit" => (Method::DELETE, "/api/v3/configure/table/retention_period", None),
        _ => (Method::PUT, PATH, Some(period)),
    };
    let keys = json!({"db": db, "table": table, "retention_period": period, "now": when.key()});
    report_retention(&order(client, method, path, keys).await?, &["table", "retain", "--db", &db, &table]);
    Ok(())
}

pub async fn list(client: &Client, database: &str) -> Result<()> {
    let rows: Vec<_> =
        client.json(client.request(Method::GET, PATH).query(&[("db", database), ("all", "true")])).await?;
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
