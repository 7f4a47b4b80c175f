//! Opening an input, and reading it as it arrives.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::Path;
use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::Result;
use flate2::bufread::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressStyle};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const BLOCK_BYTES: usize = 64 << 10;
/// How many reads wait while the cluster is busy. After that the writer of a pipe waits too.
const QUEUED_BLOCKS: usize = 512;

pub type Input = Box<dyn Read + Send>;

pub fn can_be_read_twice(path: &Path) -> bool {
    path != "-" && path.is_file()
}

/// Opens the input, inflating it if it starts as gzip does. The bar follows the bytes read from the file.
pub fn open(path: &Path, progress: &ProgressBar) -> Result<Input> {
    let (source, length): (Input, _) = if path == "-" {
        (Box::new(io::stdin()), 0)
    } else {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        (Box::new(file), length)
    };
    let template = match length {
        0 => "{spinner} {bytes}, {bytes_per_sec}",
        _ => "{wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left",
    };
    progress.reset();
    progress.set_length(length);
    progress.set_style(ProgressStyle::with_template(template)?);
    let mut input = BufReader::with_capacity(BLOCK_BYTES, progress.wrap_read(source));
    let gzipped = input.fill_buf()?.starts_with(&GZIP_MAGIC);
    Ok(if gzipped { Box::new(MultiGzDecoder::new(input)) } else { Box::new(input) })
}

/// What one read gave.
pub struct Block {
    pub bytes: Vec<u8>,
    /// In nanoseconds since 1970.
    pub arrived: i64,
}

/// Reads on another thread, so that a pause of the input can be told from its end.
pub fn blocks(mut input: Input) -> Receiver<io::Result<Block>> {
    let (sender, blocks) = sync_channel(QUEUED_BLOCKS);
    std::thread::spawn(move || {
        let mut buffer = vec![0; BLOCK_BYTES];
        loop {
            let block = match input.read(&mut buffer) {
                Ok(0) => return,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                read => read.map(|length| Block { bytes: buffer[..length].to_vec(), arrived: now() }),
            };
            if sender.send(block).is_err() {
                return;
            }
        }
    });
    blocks
}

pub fn now() -> i64 {
    chrono::Utc::now().timestamp_nanos_opt().expect("the clock is between 1678 and 2262")
}
