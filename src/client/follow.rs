//! `windlass follow`: prints a database's changes as they arrive.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use reqwest::{Method, StatusCode};
use windlass_server::api::CAUGHT_UP;

use super::nodes::Nodes;
use super::{ANSWER_TIMEOUT, Client, Connection, reason};

const WAIT_SECONDS: &str = "10";
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// The database
    #[arg(long, short, env = "WINDLASS_DB")]
    db: String,

    /// Only this table
    #[arg(long, short, conflicts_with = "bare_table")]
    table: Option<String>,

    /// The same as --table
    #[arg(value_name = "TABLE")]
    bare_table: Option<String>,

    /// Only the rows that pass this SQL condition
    #[arg(long = "where", short = 'w', value_name = "CONDITION")]
    condition: Option<String>,

    /// Start from this cursor [default: from now]
    #[arg(long)]
    cursor: Option<String>,

    /// Keep the cursor in this file, and go on from it if it exists
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,

    /// Stop once all that has been acknowledged is printed. Without --cursor-file, the last line is the cursor
    #[arg(long)]
    once: bool,

    /// How long to keep trying while no node answers
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    retry_for: Duration,

    #[command(flatten)]
    connection: Connection,
}

enum Attempt {
    Answered { body: String, has_caught_up: bool },
    Failed(anyhow::Error),
}

pub async fn run(args: Args) -> Result<()> {
    let mut nodes = Nodes::discover(args.connection.open()?).await?;
    let saved = args.cursor_file.as_deref().map(read_cursor).transpose()?.flatten();
    let mut cursor = args.cursor.clone().or(saved).unwrap_or_default();
    let mut failing_since = None;
    loop {
        match ask(&nodes.current, &args, &cursor).await? {
            Attempt::Answered { body, has_caught_up } => {
                let (changes, last) = body.split_at(body.trim_end().rfind('\n').map_or(0, |at| at + 1));
                let last_line: serde_json::Value = serde_json::from_str(last).unwrap_or_default();
                cursor = last_line["cursor"].as_str().context("the answer does not end in a cursor")?.into();
                print!("{changes}");
                // After the changes, so that a crash repeats them.
                args.cursor_file.iter().try_for_each(|path| save_cursor(path, &cursor))?;
                if args.once && has_caught_up {
                    print!("{}", if args.cursor_file.is_none() { last } else { "" });
                    return Ok(());
                }
                failing_since = None;
            }
            Attempt::Failed(error) => {
                if failing_since.is_none() {
                    eprintln!("{error}; trying again");
                }
                if failing_since.get_or_insert_with(Instant::now).elapsed() >= args.retry_for {
                    bail!("{error}; to go on from here, pass --cursor '{cursor}'");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
                nodes.turn().await;
            }
        }
    }
}

/// An error is one that no other attempt would mend.
async fn ask(client: &Client, args: &Args, cursor: &str) -> Result<Attempt> {
    // The first cursor is fetched at once: a failure while waiting for it would skip what came meanwhile.
    let wait = if args.once || cursor.is_empty() { "0" } else { WAIT_SECONDS };
    let request = client.request(Method::GET, "/api/feed").timeout(ANSWER_TIMEOUT);
    let request = request.query(&[("db", args.db.as_str()), ("cursor", cursor), ("wait", wait)]);
    let table = args.table.as_ref().or(args.bare_table.as_ref());
    let failure = match request.query(&[("table", table), ("where", args.condition.as_ref())]).send().await {
        Err(error) => client.unreachable(error),
        Ok(response) => match response.status() {
            StatusCode::OK => {
                let has_caught_up = response.headers().get(CAUGHT_UP).is_some_and(|it| it == "true");
                match response.text().await {
                    Ok(body) => return Ok(Attempt::Answered { body, has_caught_up }),
                    Err(error) => client.unreachable(error),
                }
            }
            StatusCode::BAD_GATEWAY | StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT => {
                anyhow!(reason(response).await.0)
            }
            _ => bail!(reason(response).await.0),
        },
    };
    if cursor.is_empty() { Err(failure) } else { Ok(Attempt::Failed(failure)) }
}

fn read_cursor(path: &Path) -> Result<Option<String>> {
    match std::fs::read_to_string(path) {
        Ok(text) if text.trim().is_empty() => {
            bail!("{} is empty; remove it to start from now", path.display())
        }
        Ok(text) => Ok(Some(text.trim().into())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

fn save_cursor(path: &Path, cursor: &str) -> Result<()> {
    let save = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        writeln!(file, "{cursor}")?;
        file.as_file().sync_data()?;
        anyhow::Ok(file.persist(path).map(drop)?)
    };
    save().with_context(|| format!("cannot write {}", path.display()))
}
