//! The commands that change the catalog: `database`, `table`, `field`, `delete`, `token` and `group`.

pub mod database;
pub mod field;
pub mod group;
pub mod past;
pub mod queries;
pub mod rollup;
pub mod rows;
pub mod table;
pub mod token;
mod undo;

use anyhow::Result;
use reqwest::Method;
use serde_json::{Map, Value};

use crate::client::{Client, Connection};

/// Has the node see a change through an outage. If the command failed and were run again, a drop could take what had
/// been written under that name since.
const PATIENCE: &str = "wait=600";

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

/// Sends a change whose answer says nothing.
pub async fn change(client: &Client, method: Method, path: &str, keys: Value) -> Result<()> {
    order(client, method, path, keys).await.map(drop)
}

/// Sends a change, and returns the answer, which is null if it is empty. The keys go in the URL of a DELETE, and
/// otherwise in the body. Those that are null are left out, so a node is not sent an option that it may not know.
async fn order(client: &Client, method: Method, path: &str, keys: Value) -> Result<Value> {
    let mut keys: Map<_, _> = serde_json::from_value(keys)?;
    keys.retain(|_, value| !value.is_null());
    let request = client.request(method.clone(), path).header("prefer", PATIENCE);
    let request = if method == Method::DELETE { request.query(&keys) } else { request.json(&keys) };
    Ok(serde_json::from_slice(&client.send(request).await?.bytes().await?).unwrap_or_default())
}

/// Prints the texts under `keys`, one row a line, in aligned columns.
fn print_rows(rows: &[Value], keys: &[&str]) {
    let text = |row: &Value, key: &str| row[key].as_str().unwrap_or_default().to_owned();
    let cells: Vec<Vec<_>> = rows.iter().map(|row| keys.iter().map(|key| text(row, key)).collect()).collect();
    print!("{}", crate::columns::align(&cells));
}
