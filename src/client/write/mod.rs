//! `windlass write`: loads files or standard input.
//!
//! A request waits for the one before, unless they are known to share no point. So a later line overwrites an earlier
//! one just as it would within a request. Meanwhile other threads read the input and make the next request of it.

mod boundary;
mod export;
mod input;
mod lines;
mod retry;
pub(super) mod rewrite;
mod rows;
mod send;
pub(super) mod stamp;
pub(super) mod table;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use bytes::Bytes;
use indicatif::ProgressBar;
use tokio::sync::mpsc;
use windlass_line::Precision;

pub use self::export::OWN_HEADING;
use self::rewrite::Stamps;
pub use self::rows::{RowChunks, Rows};
pub use self::send::Load;
use super::Connection;

/// About the size of a request.
pub const CHUNK_BYTES: usize = 4 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The database, which is created if need be. An export of InfluxDB names its own
    #[arg(long, short, env = "WINDLASS_DB")]
    db: Option<String>,

    /// The unit of the timestamps: auto, h, m, s, ms, us or ns
    #[arg(long, default_value = "auto", value_parser = precision_name)]
    precision: String,

    /// Fields whose integers are saved as floats, or * for all
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    floats: Vec<String>,

    /// Files of line protocol or, with --table, CSV or Parquet. Text may be gzipped; - is standard input
    #[arg(default_value = "-")]
    files: Vec<PathBuf>,

    #[command(flatten)]
    table: table::Options,

    #[command(flatten)]
    connection: Connection,
}

pub(super) fn precision_name(name: &str) -> Result<String, &'static str> {
    Precision::from_name(name).map(|_| name.into()).ok_or("use auto, h, m, s, ms, us or ns")
}

impl Args {
    fn database(&self) -> Result<&str> {
        self.db.as_deref().context("no database is chosen: pass --db")
    }

    fn precision(&self) -> Precision {
        Precision::from_name(&self.precision).expect("it was checked when the flags were read")
    }
}

/// What an input asks of the cluster next.
pub enum Step {
    Write(Chunk),
    /// Write to the default retention policy of the chunk's database.
    WriteToDefault(Chunk),
    WriteTable(Batch),
    /// Create a database whose default retention policy is not `autogen`.
    CreateDatabase {
        name: String,
        default_policy: String,
    },
    /// Create a table without time, and its database if need be.
    CreateTable {
        database: String,
        statement: String,
    },
    /// Refuse the file unless the table has all its keys.
    Expect(table::Keys),
    Load(Rows),
    /// Report a row that cannot be sent.
    Refuse {
        line: u64,
        reason: String,
        text: String,
    },
    /// Say what became of something that is not an error.
    Note(String),
}

/// Where in the input the lines of a chunk are.
pub enum Numbers {
    From(u64),
    Each(Vec<u64>),
}

impl Numbers {
    /// Of the line with this many before it in the chunk, which may be the one after its last.
    fn of(&self, index: u64) -> u64 {
        match self {
            Self::From(first) => first + index,
            Self::Each(lines) => {
                lines.get(index as usize).copied().unwrap_or(lines.last().map_or(1, |last| last + 1))
            }
        }
    }
}

/// The body of one request.
pub struct Chunk {
    pub database: String,
    pub precision: String,
    pub text: Bytes,
    pub numbers: Numbers,
    /// Its lines of data, not counting comments and blank lines.
    pub lines: u64,
    /// It overwrites nothing of the chunk before, and gives its columns the same kinds.
    pub may_overtake: bool,
    /// Its escapes are InfluxDB 1's.
    pub is_influx1: bool,
}

/// The rows of one request, from CSV or Parquet.
pub struct Batch {
    pub database: String,
    pub table: String,
    /// The time, so many `tags`, and the fields.
    pub rows: RecordBatch,
    pub tags: usize,
    pub numbers: Numbers,
    /// It overwrites nothing of so many batches before it.
    pub apart: usize,
}

/// Takes each step of an input, and fails once no more are wanted.
type Steps<'a> = &'a mut dyn FnMut(Step) -> Result<()>;

/// What is remembered of a command's earlier inputs.
#[derive(Default)]
struct Earlier {
    repeats: table::Repeats,
    stamps: Stamps,
}

pub async fn run(args: Args) -> Result<()> {
    let (started, args) = (Instant::now(), Arc::new(args));
    // Clearing huge pages that it would barely use took a quarter of a small load.
    windlass_quota::allow_huge_pages(false);
    let mut load = Load::new(args.connection.open()?);
    let mut earlier = Earlier::default();
    for path in &args.files {
        let name = if path == "-" { "stdin".into() } else { path.display().to_string() };
        let known = match &args.table.table {
            Some(table) => load.columns(args.database()?, table).await.with_context(|| name.clone())?,
            None => table::Known::new(),
        };
        let keyed = match args.table.table.as_ref().filter(|_| known.is_empty()) {
            Some(table) => load.keyed_schema(args.database()?, table).await.with_context(|| name.clone())?,
            None => None,
        };
        let progress = ProgressBar::no_length();
        let (sender, steps) = mpsc::channel(1);
        let (args, path, bar) = (args.clone(), path.clone(), progress.clone());
        let reader = std::thread::spawn(move || {
            let mut send = |step| sender.blocking_send(Ok(step)).ok().context("the load has stopped");
            let outcome = match keyed.is_some() || !args.table.key.is_empty() {
                true => table::read_keyed(&args, keyed.as_ref(), &path, &bar, &mut send),
                false => read(&args, &known, &mut earlier, &path, &bar, &mut send),
            };
            if let Err(error) = outcome {
                _ = sender.blocking_send(Err(error));
            }
            earlier
        });
        let loaded = load.file(&name, steps, &progress).await;
        progress.finish_and_clear();
        loaded.context(name)?;
        earlier = reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    }
    load.finish(started.elapsed())
}

fn read(
    args: &Args,
    known: &table::Known,
    earlier: &mut Earlier,
    path: &Path,
    progress: &ProgressBar,
    steps: Steps,
) -> Result<()> {
    if args.table.table.is_some() {
        return table::read(args, known, &mut earlier.repeats, path, progress, steps);
    }
    let name = path.to_string_lossy().to_lowercase();
    let is_table = [".csv", ".csv.gz", ".tsv", ".parquet"].iter().any(|extension| name.ends_with(extension));
    ensure!(!is_table, "to load CSV or Parquet, pass --table, and --time and --tags for its columns");
    if args.precision() == Precision::Auto && input::can_be_read_twice(path) {
        lines::check_units(args, input::open(path, progress)?)?;
    }
    lines::cut(args, &mut earlier.stamps, input::open(path, progress)?, CHUNK_BYTES, steps)
}
