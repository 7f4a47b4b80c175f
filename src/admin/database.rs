//! `windlass database`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::undo::{self, NewName, When, report, report_retention};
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
    /// Set how long a database keeps its data. What is older is removed from every table without a period of
    /// its own. For a day, setting the earlier period again brings it back
    Retain {
        name: String,
        /// Such as 12h, 30d, 2y or forever
        period: String,
        #[command(flatten)]
        when: When,
    },
    /// Bound a database's schema, series and times. Lines past a limit get 400, and nothing that is there is removed
    Limit {
        name: String,
        #[command(flatten)]
        limits: Box<Limits>,
    },
    /// Choose the tag by which a database is cut into shards. With neither option, Windlass picks it from the traffic again
    Partition {
        name: String,
        /// Keep the series of each of this tag's values together, in every table that has it
        #[arg(long, value_name = "TAG", value_parser = clap::builder::NonEmptyStringValueParser::new())]
        by: Option<String>,
        /// Cut it only by tables and the hashes of series
        #[arg(long, conflicts_with = "by")]
        by_hash: bool,
    },
    /// Delete a database and its retention policies with all their data, and take their names out of the tokens. For a day, undrop brings it back
    Drop {
        name: String,
        /// Leave the tokens as they are, so that they work for the next database of this name
        #[arg(long)]
        keep_tokens: bool,
        #[command(flatten)]
        when: When,
    },
    /// Bring back the database that was last dropped under this name, with its policies and its tokens' grants
    Undrop {
        name: String,
        #[command(flatten)]
        under: NewName,
    },
    /// List the drops and shortened retentions that can still be undone, those of tables and fields too
    Dropped,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Limits {
    /// The most tags and fields in each table, or none
    #[arg(long, value_name = "N", value_parser = limit)]
    columns: Option<Value>,
    /// The most tables, or none
    #[arg(long, value_name = "N", value_parser = limit)]
    tables: Option<Value>,
    /// The most series in all its tables, or none. Those that it has go on taking rows
    #[arg(long, value_name = "N", value_parser = limit)]
    series: Option<Value>,
    /// How far ahead of the present a line's time may lie, such as 1h, or none
    #[arg(long, value_name = "PERIOD")]
    future: Option<String>,
}

pub(super) fn limit(text: &str) -> Result<Value, String> {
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
    match command {
        Command::List => list(client).await,
        Command::Create { name, retention } => {
            change(client, Method::POST, PATH, json!({"db": name, "retention_period": retention})).await
        }
        Command::Retain { name, period, when } => {
            let keys = json!({"db": name, "retention_period": period, "now": when.key()});
            report_retention(&order(client, Method::PUT, PATH, keys).await?, &["database", "retain", &name]);
            Ok(())
        }
        Command::Limit { name, limits } => {
            let Limits { columns, tables, series, future } = *limits;
            let keys =
                json!({"db": name, "columns": columns, "tables": tables, "series": series, "future": future});
            change(client, Method::PUT, &format!("{PATH}/limits"), keys).await
        }
        Command::Partition { name, by, by_hash } => {
            let keys = json!({"db": name, "tag": by.or(by_hash.then(String::new))});
            change(client, Method::PUT, &format!("{PATH}/partition"), keys).await
        }
        Command::Drop { name, keep_tokens, when } => remove(client, &name, keep_tokens, when).await,
        Command::Undrop { name, under } => {
            undo::undrop(client, json!({"db": name, "as": under.new_name})).await
        }
        Command::Dropped => undo::list(client).await,
    }
}

async fn list(client: &Client) -> Result<()> {
    let mut rows: Vec<Value> = client.get(PATH).await?;
    for row in &mut rows {
        let limits =
            [("table_limit", "tables"), ("column_limit", "columns a table"), ("series_limit", "series")];
        let limits =
            limits.map(|(key, what)| row[key].as_u64().map(|limit| format!("at most {limit} {what}")));
        let future = row["future_limit"].as_str().map(|period| format!("at most {period} ahead"));
        row["limits"] = limits.into_iter().chain([future]).flatten().collect::<Vec<_>>().join(", ").into();
    }
    let tags = Some("partition_tags").filter(|&key| rows.iter().any(|row| row.get(key).is_some()));
    print_rows(&rows, &Vec::from_iter([NAME, "retention_period", "limits"].into_iter().chain(tags)));
    Ok(())
}

async fn remove(client: &Client, name: &str, keep_tokens: bool, when: When) -> Result<()> {
    let keys = json!({"db": name, "keep_tokens": keep_tokens.then_some(true), "now": when.key()});
    let answer = order(client, Method::DELETE, PATH, keys).await?;
    report(&answer, &format!("dropped the database {name}"), &["database", "undrop", name]);
    let news = [
        ("policies", "its retention policies went with it"),
        ("tokens_changed", "its name was taken out of these tokens"),
        ("tokens_kept", "these tokens still name it, and work for the next database of that name"),
    ];
    for (key, what) in news {
        let names: Vec<_> = answer[key].as_array().into_iter().flatten().filter_map(Value::as_str).collect();
        if !names.is_empty() {
            println!("{what}: {}", names.join(", "));
        }
    }
    Ok(())
}
