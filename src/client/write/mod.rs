//! `windlass write`: loads files or standard input.
//!
//! Requests go one at a time, so a later line overwrites an earlier one just as it would within a request.
//! Meanwhile other threads read the input and make the next request of it.

mod export;
mod input;
mod lines;
mod rewrite;
mod send;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use indicatif::ProgressBar;
use tokio::sync::mpsc;
use windlass_line::Precision;

use self::send::Load;
use super::Connection;

/// About the size of a request.
const CHUNK_BYTES: usize = 4 << 20;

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

    /// Files of line protocol, gzipped or not; - is standard input
    #[arg(default_value = "-")]
    files: Vec<PathBuf>,

    #[command(flatten)]
    connection: Connection,
}

fn precision_name(name: &str) -> Result<String, &'static str> {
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
enum Step {
    Write(Chunk),
    /// Create a database whose default retention policy is not `autogen`.
    CreateDatabase {
        name: String,
        default_policy: String,
    },
}

/// The body of one request.
struct Chunk {
    database: String,
    precision: String,
    text: Bytes,
    /// The number in the input of its first line.
    first_line: u64,
    /// Its lines of data, not counting comments and blank lines.
    lines: u64,
}

/// Takes each step of an input, and fails once no more are wanted.
type Steps<'a> = &'a mut dyn FnMut(Step) -> Result<()>;

pub async fn run(args: Args) -> Result<()> {
    let (started, args) = (Instant::now(), Arc::new(args));
    let mut load = Load::new(args.connection.open()?);
    for path in &args.files {
        let name = if path == "-" { "stdin".into() } else { path.display().to_string() };
        let progress = ProgressBar::no_length();
        let (sender, steps) = mpsc::channel(1);
        let (args, path, bar) = (args.clone(), path.clone(), progress.clone());
        let reader = std::thread::spawn(move || {
            let mut send = |step| sender.blocking_send(Ok(step)).ok().context("the load has stopped");
            if let Err(error) = read(&args, &path, &bar, &mut send) {
                _ = sender.blocking_send(Err(error));
            }
        });
        let loaded = load.file(&name, steps, &progress).await;
        progress.finish_and_clear();
        loaded.context(name)?;
        reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    }
    load.finish(started.elapsed())
}

fn read(args: &Args, path: &Path, progress: &ProgressBar, steps: Steps) -> Result<()> {
    if args.precision() == Precision::Auto && input::can_be_read_twice(path) {
        lines::check_units(args, input::open(path, progress)?)?;
    }
    lines::cut(args, input::open(path, progress)?, CHUNK_BYTES, steps)
}
