//! Logs on standard error, as text or as one JSON object a line.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use tracing_subscriber::EnvFilter;

use crate::log_queue::Stderr;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
#[group(id = "logging")]
pub struct Args {
    /// How log lines are written
    #[arg(long, env = "WINDLASS_LOG_FORMAT", default_value = "text")]
    log_format: Format,

    /// What is logged: a level, or a list such as "info,windlass_shard=debug"
    #[arg(long, env = "WINDLASS_LOG", default_value = "info")]
    log: String,
}

/// These libraries print whole requests, credentials included, when asked for detail.
const NEVER_VERBOSE: [&str; 6] = ["s3s", "hyper", "hyper_util", "h2", "reqwest", "tonic"];

impl Args {
    pub fn install(&self) -> Result<()> {
        let mut filter = EnvFilter::try_new(&self.log).context("bad --log")?;
        for library in NEVER_VERBOSE {
            filter = filter.add_directive(format!("{library}=off").parse()?);
        }
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(Stderr::new);
        match self.log_format {
            Format::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
