//! `windlass write`: loads line protocol from files or standard input.
//!
//! Requests go one at a time, so a later line overwrites an earlier one just as it would within a request.
//! Meanwhile a second thread reads, inflates and cuts the next.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use reqwest::StatusCode;
use serde_json::Value;
use tokio::sync::mpsc;
use windlass_line::{Clock, Line, Precision, first_line, next_line, skip_line};

use super::chunks::{Chunk, Chunks};
use super::{Client, Connection, reason};

const CHUNK_BYTES: usize = 4 << 20;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const ATTEMPTS: u32 = 30;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const MAX_PRINTED_ERRORS: u64 = 100;

#[derive(clap::Args)]
pub struct Args {
    /// The database, which is created if need be
    #[arg(long, short, env = "WINDLASS_DB")]
    db: String,

    /// The unit of the timestamps: auto, h, m, s, ms, us or ns
    #[arg(long, default_value = "auto", value_parser = precision_name)]
    precision: String,

    /// Files of line protocol, gzipped or not; - is standard input
    #[arg(default_value = "-")]
    files: Vec<PathBuf>,

    #[command(flatten)]
    connection: Connection,
}

fn precision_name(name: &str) -> Result<String, &'static str> {
    Precision::from_name(name).map(|_| name.into()).ok_or("use auto, h, m, s, ms, us or ns")
}

struct Load<'a> {
    args: &'a Args,
    client: Client,
    lines: u64,
    bytes: u64,
    refused: u64,
    printed: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let started = Instant::now();
    let mut load =
        Load { args: &args, client: args.connection.open()?, lines: 0, bytes: 0, refused: 0, printed: 0 };
    for path in &args.files {
        let name = if path == "-" { "stdin".into() } else { path.display().to_string() };
        load.file(path, &name).await.context(name)?;
    }
    let (saved, size, took) =
        (HumanCount(load.lines - load.refused), HumanBytes(load.bytes), started.elapsed());
    println!("saved {saved} of {} lines ({size}) to {} in {took:.1?}", HumanCount(load.lines), args.db);
    ensure!(
        load.refused == 0,
        "refused lines: {}, of which {} are shown",
        HumanCount(load.refused),
        load.printed
    );
    Ok(())
}

impl Load<'_> {
    async fn file(&mut self, path: &Path, name: &str) -> Result<()> {
        let (input, progress) = open(path)?;
        let (sender, mut chunks) = mpsc::channel(1);
        std::thread::spawn(move || {
            let mut cutter = Chunks::new(input, CHUNK_BYTES);
            while let Some(chunk) = cutter.next().transpose()
                && sender.blocking_send(chunk).is_ok()
            {}
        });
        let mut next_line = 1;
        while let Some(chunk) = chunks.recv().await {
            let stopped = |error: anyhow::Error| match next_line {
                1 => error,
                line => error.context(format!("stopped at line {line}, with the lines before it done")),
            };
            let chunk = chunk.map_err(stopped)?;
            let refusal = self.send(&chunk).await.map_err(stopped)?;
            progress.suspend(|| self.report(name, &chunk, &refusal));
            next_line = chunk.newlines_before + memchr::memchr_iter(b'\n', &chunk.text).count() as u64 + 1;
            self.lines += chunk.lines;
            self.bytes += chunk.text.len() as u64;
        }
        progress.finish_and_clear();
        Ok(())
    }

    /// Sends a chunk until its outcome is certain. Returns the answer that lists its refused lines, or null.
    async fn send(&self, chunk: &Chunk) -> Result<Value> {
        for attempt in 1.. {
            let request = self.client.write_request(&self.args.db, chunk.text.clone());
            let (error, maybe_saved) =
                match request.query(&[("precision", &self.args.precision)]).send().await {
                    Ok(response) if response.status() == StatusCode::NO_CONTENT => return Ok(Value::Null),
                    Ok(response) => match (response.status(), reason(response).await) {
                        (StatusCode::BAD_REQUEST, (_, body)) if body["data"].is_array() => return Ok(body),
                        (status, (message, _)) if !status.is_server_error() => bail!("{message}"),
                        (status, (message, _)) => {
                            (anyhow::Error::msg(message), status != StatusCode::SERVICE_UNAVAILABLE)
                        }
                    },
                    // A node that was never there is a wrong URL, not a restart.
                    Err(error) if error.is_connect() && self.lines == 0 => {
                        return Err(self.client.unreachable(error));
                    }
                    Err(error) => {
                        let sent = !error.is_connect();
                        (self.client.unreachable(error), sent)
                    }
                };
            if maybe_saved && !all_have_timestamps(&chunk.text) {
                return Err(error.context(
                    "some lines may be saved, and without timestamps a resend would save them twice",
                ));
            } else if attempt == ATTEMPTS {
                return Err(error);
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        unreachable!("the last attempt returns")
    }

    fn report(&mut self, name: &str, chunk: &Chunk, refusal: &Value) {
        let listed = refusal["data"].as_array().map_or(&[][..], Vec::as_slice);
        self.refused += refusal["refused_lines"].as_u64().unwrap_or(listed.len() as u64);
        for line in listed.iter().take((MAX_PRINTED_ERRORS - self.printed) as usize) {
            let number = chunk.newlines_before + line["line_number"].as_u64().unwrap_or(0);
            let [message, text] =
                ["error_message", "original_line"].map(|key| line[key].as_str().unwrap_or(""));
            eprintln!("{name}:{number}: {message}\n    {}", visible(text));
            self.printed += 1;
        }
    }
}

/// Opens the input, inflating it if it starts as gzip does. The bar follows the bytes read from the file.
fn open(path: &Path) -> Result<(Box<dyn Read + Send>, ProgressBar)> {
    let (source, length): (Box<dyn Read + Send>, _) = if path == "-" {
        (Box::new(std::io::stdin()), None)
    } else {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        (Box::new(file), (length > 0).then_some(length))
    };
    let (progress, template) = match length {
        Some(length) => {
            (ProgressBar::new(length), "{wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left")
        }
        None => (ProgressBar::no_length(), "{spinner} {bytes}, {bytes_per_sec}"),
    };
    progress.set_style(ProgressStyle::with_template(template)?);
    let mut input = BufReader::with_capacity(1 << 16, progress.wrap_read(source));
    let gzipped = input.fill_buf()?.starts_with(&GZIP_MAGIC);
    Ok((if gzipped { Box::new(MultiGzDecoder::new(input)) } else { Box::new(input) }, progress))
}

/// Spells out control characters, which are often the very reason that a line was refused.
fn visible(text: &str) -> String {
    text.chars()
        .map(|each| if each.is_control() { each.escape_debug().to_string() } else { each.into() })
        .collect()
}

fn all_have_timestamps(text: &[u8]) -> bool {
    let clock = Clock { precision: Precision::Nanoseconds, now: i64::MIN };
    let mut starts =
        std::iter::successors(first_line(text), |start| next_line(text, skip_line(text, *start)));
    !starts.any(|start| Line::parse(text, start, clock).is_ok_and(|line| line.time == clock.now))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_line_without_a_timestamp_forbids_a_blind_resend() {
        assert!(super::all_have_timestamps(b"a v=1 5\n# note\nnot a line\nb s=\"x\ny\" 6"));
        assert!(!super::all_have_timestamps(b"a v=1 5\nb s=\"x 6\"\n"));
    }
}
