//! The commands that change the catalog: `database`, `table`, `field`, `delete` and `token`.

pub mod database;
pub mod field;
pub mod queries;
pub mod rows;
pub mod table;
pub mod token;

use anyhow::Result;
use reqwest::Method;
use serde_json::{Map, Value};

use crate::client::{Client, Connection};

#[derive(clap::Args)]
pub struct Args<Command: clap::Subcommand> {
    #[command(subcommand)]
    command: Command,

    #[command(flatten)]
    connection: Connection,
}

impl<Command: clap::Subcommand> Args<Command> {
    pub async fn run(self, run: impl AsyncFnOnce(Command, &Client) -> Result<()>) -> Result<()> {
        run(self.command, &self.connection.open()?.best_informed().await?).await
    }
}

#[derive(clap::Args)]
pub struct InTable {
    /// The database
    #[arg(long, short, env = "WINDLASS_DB")]
    db: String,

    table: String,
}

/// Sends a change. Its keys go in the URL of a DELETE, and otherwise in the body. Those that are null are left
/// out, which an older node needs.
async fn change(client: &Client, method: Method, path: &str, keys: Value) -> Result<()> {
    let mut keys: Map<_, _> = serde_json::from_value(keys)?;
    keys.retain(|_, value| !value.is_null());
    let request = client.request(method.clone(), path);
    client
        .send(if method == Method::DELETE { request.query(&keys) } else { request.json(&keys) })
        .await
        .map(drop)
}

/// Prints the texts under `keys`, one row a line, in aligned columns.
fn print_rows(rows: &[Value], keys: &[&str]) {
    let text = |row: &Value, key: &str| row[key].as_str().unwrap_or_default().to_owned();
    let cells: Vec<Vec<_>> = rows.iter().map(|row| keys.iter().map(|key| text(row, key)).collect()).collect();
    print!("{}", crate::columns::align(&cells));
}
