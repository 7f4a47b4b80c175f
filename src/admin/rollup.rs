//! `windlass rollup`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::undo::{NewName, When, report, undrop};
use super::{change, order, print_rows};
use crate::client::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Keep statistics for each series and interval, which outlive the raw rows. Read them from NAME.TABLE
    Create {
        #[command(flatten)]
        target: Named,
        /// The width of a bucket, such as 10min or 1h
        #[arg(long, value_name = "WIDTH")]
        every: String,
        /// Cover only this table, which can be given several times [default: all, present and future]
        #[arg(long = "table", value_name = "TABLE")]
        tables: Vec<String>,
        /// How long to keep the statistics, such as 5y [default: forever]
        #[arg(long, value_name = "PERIOD")]
        retention: Option<String>,
    },
    /// List a database's rollups
    List {
        /// The database
        #[arg(long, short, env = "WINDLASS_DB")]
        db: String,
    },
    /// Delete a rollup, with its statistics of the rows that have expired
    Drop {
        #[command(flatten)]
        target: Named,
        #[command(flatten)]
        when: When,
    },
    /// Bring back the rollup that was last dropped under this name
    Undrop {
        #[command(flatten)]
        target: Named,
        #[command(flatten)]
        under: NewName,
    },
}

#[derive(clap::Args)]
pub struct Named {
    /// The database
    #[arg(long, short, env = "WINDLASS_DB")]
    db: String,

    name: String,
}

pub async fn run(command: Command, client: &Client) -> Result<()> {
    const PATH: &str = "/api/v3/configure/rollup";
    match command {
        Command::Create { target: Named { db, name }, every, tables, retention } => {
            let keys = json!({"db": db, "name": name, "every": every, "tables": tables, "retention_period": retention});
            change(client, Method::POST, PATH, keys).await
        }
        Command::List { db } => {
            let request = client.request(Method::GET, PATH).query(&[("db", db)]);
            let mut rows: Vec<Value> = client.send(request).await?.json().await?;
            for row in &mut rows {
                let tables = row["tables"]
                    .as_array()
                    .map(|it| it.iter().filter_map(Value::as_str).collect::<Vec<_>>());
                row["tables"] = tables.map_or("all tables".into(), |names| names.join(", ")).into();
                row["every"] = format!("every {}", row["every"].as_str().unwrap_or_default()).into();
            }
            print_rows(&rows, &["name", "every", "retention_period", "tables"]);
            Ok(())
        }
        Command::Drop { target: Named { db, name }, when } => {
            let answer =
                order(client, Method::DELETE, PATH, json!({"db": db, "name": name, "now": when.key()}))
                    .await?;
            report(&answer, &format!("dropped the rollup {name}"), &["rollup", "undrop", "--db", &db, &name]);
            Ok(())
        }
        Command::Undrop { target: Named { db, name }, under } => {
            undrop(client, json!({"db": db, "rollup": name, "as": under.new_name})).await
        }
    }
}
