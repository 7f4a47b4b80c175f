//! `windlass database` and `windlass table`.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::{Client, Connection};

const DATABASE: &str = "/api/v3/configure/database";
const TABLE: &str = "/api/v3/configure/table";

#[derive(clap::Args)]
pub struct Args<Command: clap::Subcommand> {
    #[command(subcommand)]
    command: Command,

    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
pub enum Database {
    /// List the databases
    List,
    /// Create a database. The first write does so too
    Create { name: String },
    /// Delete a database and all its data
    Drop { name: String },
}

#[derive(clap::Subcommand)]
pub enum Table {
    /// List a database's tables
    List {
        #[command(flatten)]
        database: InDatabase,
    },
    /// Create a table, to fix the types of its columns before the first write does
    Create {
        #[command(flatten)]
        database: InDatabase,
        name: String,
        /// Names of tags
        #[arg(long, value_delimiter = ',')]
        tags: Vec<String>,
        /// Fields, each of type float64, int64, uint64, bool or utf8
        #[arg(long, value_name = "NAME:TYPE", value_delimiter = ',', value_parser = field)]
        fields: Vec<Value>,
    },
    /// Delete a table and all its data
    Drop {
        #[command(flatten)]
        database: InDatabase,
        name: String,
    },
}

#[derive(clap::Args)]
pub struct InDatabase {
    /// The database
    #[arg(long, short, env = "WINDLASS_DB")]
    db: String,
}

fn field(text: &str) -> Result<Value, &'static str> {
    text.rsplit_once(':').map(|(name, kind)| json!({"name": name, "type": kind})).ok_or("expected NAME:TYPE")
}

pub async fn databases(client: &Client) -> Result<Vec<String>> {
    Ok(names(client.get(DATABASE).await?, "iox::database"))
}

fn names(rows: Vec<Value>, key: &str) -> Vec<String> {
    rows.iter().filter_map(|row| row[key].as_str().map(String::from)).collect()
}

fn print(names: &[String]) -> Result<()> {
    names.iter().for_each(|name| println!("{name}"));
    Ok(())
}

pub async fn database(args: Args<Database>) -> Result<()> {
    let client = args.connection.open()?;
    let request = match args.command {
        Database::List => return print(&databases(&client).await?),
        Database::Create { name } => client.request(Method::POST, DATABASE).json(&json!({"db": name})),
        Database::Drop { name } => client.request(Method::DELETE, DATABASE).query(&[("db", name)]),
    };
    client.send(request).await.map(drop)
}

pub async fn table(args: Args<Table>) -> Result<()> {
    let client = args.connection.open()?;
    let request = match args.command {
        Table::List { database } => {
            let request = client.request(Method::GET, TABLE).query(&[("db", database.db)]);
            return print(&names(client.json(request).await?, "table"));
        }
        Table::Create { database, name, tags, fields } => client
            .request(Method::POST, TABLE)
            .json(&json!({"db": database.db, "table": name, "tags": tags, "fields": fields})),
        Table::Drop { database, name } => {
            client.request(Method::DELETE, TABLE).query(&[("db", database.db), ("table", name)])
        }
    };
    client.send(request).await.map(drop)
}
