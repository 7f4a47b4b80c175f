//! `windlass query`: runs SQL and streams the result out.

use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::io::{ErrorKind, IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use reqwest::Method;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use super::{Client, Connection, shell};

pub const FORMATS: [&str; 7] = ["pretty", "json", "jsonl", "csv", "parquet", "spreadsheet", "lp"];

#[derive(clap::Args)]
pub struct Args {
    /// The database
    #[arg(long, short, env = "WINDLASS_DB")]
    db: Option<String>,

    /// How the result is written [default: as the extension of --output says, or pretty]
    #[arg(long, short, value_parser = FORMATS)]
    format: Option<String>,

    /// Write the result to this file
    #[arg(long, short)]
    output: Option<PathBuf>,

    /// The value of $NAME. What reads as a JSON number, boolean or string is one; the rest is text
    #[arg(long = "param", short, value_name = "NAME=VALUE", value_parser = parameter)]
    params: Vec<(String, Box<RawValue>)>,

    /// The query. Without one, it is read from standard input, or asked for at a terminal
    sql: Option<String>,

    #[command(flatten)]
    connection: Connection,
}

/// A number is kept as its text, and so with all its digits.
fn parameter(text: &str) -> Result<(String, Box<RawValue>), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((
        name.into(),
        serde_json::from_str(value).unwrap_or_else(|_| to_raw_value(value).expect("any text is JSON")),
    ))
}

/// Everything about a query but its text.
pub struct Session {
    pub client: Client,
    pub database: Option<String>,
    pub format: String,
    params: BTreeMap<String, Box<RawValue>>,
}

#[derive(Serialize)]
struct Query<'a> {
    db: &'a str,
    q: &'a str,
    format: &'a str,
    params: &'a BTreeMap<String, Box<RawValue>>,
}

pub async fn run(args: Args) -> Result<()> {
    let extension = args
        .output
        .as_ref()
        .and_then(|path| path.extension()?.to_str())
        .filter(|name| FORMATS.contains(name));
    let format = args.format.as_deref().or(extension).unwrap_or("pretty").to_owned();
    let params = args.params.into_iter().collect();
    let session = Session { client: args.connection.open()?, database: args.db, format, params };
    let sql = match args.sql {
        Some(sql) => sql,
        None if std::io::stdin().is_terminal() && args.output.is_none() => return shell::run(session).await,
        None => std::io::read_to_string(std::io::stdin())?,
    };
    let Some(path) = args.output else { return session.print(&sql).await };
    // First, since a statement may change something.
    let output = Output::open(&path).with_context(|| path.display().to_string())?;
    let has_draft = matches!(output, Output::Draft(..));
    let saving =
        async { output.save(session.start(&sql).await?).await.with_context(|| path.display().to_string()) };
    tokio::select! {
        saved = saving => saved,
        _ = tokio::signal::ctrl_c(), if has_draft => bail!("cancelled"),
    }
}

enum Output {
    /// A device or a named pipe cannot be replaced, and has no contents to keep.
    Device(File),
    /// An earlier file is replaced only by a whole result.
    Draft(tempfile::NamedTempFile, PathBuf),
}

impl Output {
    fn open(path: &Path) -> Result<Self> {
        let earlier = std::fs::metadata(path).ok();
        if earlier.as_ref().is_some_and(|earlier| !earlier.is_file()) {
            return Ok(Self::Device(File::create(path)?));
        }
        // A link keeps pointing at the result.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let draft = tempfile::Builder::new()
            .prefix(".windlass-")
            .permissions(earlier.map_or(Permissions::from_mode(0o666), |earlier| earlier.permissions()))
            .tempfile_in(path.parent().context("it is a folder")?)?;
        Ok(Self::Draft(draft, path))
    }

    async fn save(self, response: reqwest::Response) -> Result<()> {
        match self {
            Self::Device(file) => copy(response, file).await,
            Self::Draft(mut draft, path) => {
                copy(response, &mut draft).await?;
                draft.as_file().sync_all()?;
                Ok(draft.persist(&path).map(drop)?)
            }
        }
    }
}

impl Session {
    pub async fn print(&self, sql: &str) -> Result<()> {
        let stdout = std::io::stdout();
        ensure!(self.format != "parquet" || !stdout.is_terminal(), "Parquet is binary: use --output FILE");
        let copied = copy(self.start(sql).await?, &stdout).await;
        if copied.is_ok() && self.format == "json" && stdout.is_terminal() {
            println!();
        }
        // The reader, such as `head`, has all that it wants.
        let closed = |error: &anyhow::Error| {
            error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
        };
        copied.or_else(|error| if closed(&error) { Ok(()) } else { Err(error) })
    }

    pub fn database(&self) -> Result<&str> {
        self.database.as_deref().context("no database is chosen: pass --db, or \\use one at the prompt")
    }

    async fn start(&self, sql: &str) -> Result<reqwest::Response> {
        let query = Query { db: self.database()?, q: sql, format: &self.format, params: &self.params };
        self.client.send(self.client.request(Method::POST, "/api/v3/query_sql").json(&query)).await
    }
}

async fn copy(mut response: reqwest::Response, mut output: impl Write) -> Result<()> {
    const CUT_SHORT: &str =
        "the result is incomplete: the query failed part-way, and the node's log says why";
    while let Some(chunk) = response.chunk().await.context(CUT_SHORT)? {
        output.write_all(&chunk)?;
    }
    Ok(output.flush()?)
}
