//! Finding two lines that give one field of one series a value at one time, so that one would overwrite the other.
//!
//! The latest points are in a table. When that is full it goes to a file as a sorted run, and the runs are merged at the end.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::io::{BufReader, ErrorKind, Read, Take};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use chrono::DateTime;
use datafusion::common::DataFusionError;
use datafusion::execution::DiskManager;
use windlass_base::HashMap;

use super::lines::Written;
use crate::general::ScratchFile;
use crate::{Answer, Engine, Error, Result};

/// How many points are held in memory, unless the node has no folder for files.
const RUN_POINTS: usize = 100_000;
/// The runs share this while they are merged.
const MERGE_BYTES: usize = 2 << 20;

/// A time, and the hash of a series and of which 64 of its fields are meant.
type Key = (u64, u64);
/// A key, and a bit for each of those fields that has a value.
type Stored = [[u8; 8]; 3];

pub struct Collisions {
    /// Ends the refusal.
    advice: String,
    points: HashMap<Key, u64>,
    run_points: usize,
    disk: Arc<DiskManager>,
    file: Option<ScratchFile>,
    /// The bytes of each of its runs.
    runs: Vec<u64>,
}

impl Collisions {
    /// For lines that are made of `answer`.
    pub fn new(answer: &Answer, advice: String) -> Self {
        Self::on(answer.engine.spills.lock().disk(), advice, RUN_POINTS)
    }

    /// For rows that no query has made.
    pub fn on_node(engine: &Engine, advice: String) -> Self {
        Self::on(engine.shared.spills.lock().disk(), advice, RUN_POINTS)
    }

    pub fn bytes(&self) -> usize {
        self.points.capacity() * size_of::<Stored>()
    }

    /// What [`Self::check_all`] has to read. While that is nothing, each collision has been found at once.
    pub fn bytes_in_files(&self) -> u64 {
        self.runs.iter().sum()
    }

    fn on(disk: Arc<DiskManager>, advice: String, run_points: usize) -> Self {
        Self { advice, points: HashMap::default(), run_points, disk, file: None, runs: Vec::new() }
    }

    /// A collision with a line that came long before is found only by [`Self::finish`].
    pub fn add(&mut self, line: &Written) -> Result<()> {
        match self.is_taken(self.points.hasher().hash_one(line.series), line.time, line.fields)? {
            true => Err(self.refusal(&String::from_utf8_lossy(line.series), line.time)),
            false => Ok(()),
        }
    }

    /// As [`Self::add`], by the hash of a series. Says whether there is a collision.
    #[inline]
    pub fn is_taken(&mut self, series: u64, time: i64, fields: &[u64]) -> Result<bool> {
        for (word, &fields) in (0..).zip(fields).filter(|(_, fields)| **fields != 0) {
            let given = self.points.entry((time.cast_unsigned(), series.wrapping_add(word))).or_default();
            if *given & fields != 0 {
                return Ok(true);
            }
            *given |= fields;
            if self.points.len() == self.run_points && self.disk.tmp_files_enabled() {
                self.write_run()?;
            }
        }
        Ok(false)
    }

    fn refusal(&self, series: &str, time: i64) -> Error {
        let (time, advice) = (DateTime::from_timestamp_nanos(time), &self.advice);
        Error::Invalid(format!(
            "two rows of {series:.200} have the same time, {time:?}, so one would overwrite the other: {advice}"
        ))
    }

    fn write_run(&mut self) -> Result<()> {
        let mut run = Vec::from_iter(self.points.drain().map(|((time, hash), fields)| [time, hash, fields]));
        run.sort_unstable();
        let run: Vec<Stored> = run.into_iter().map(|point| point.map(u64::to_le_bytes)).collect();
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(ScratchFile::new(&self.disk, "looking for rows that overwrite each other")?),
        };
        file.append(run.as_flattened().as_flattened())?;
        self.runs.push(size_of_val(&run[..]) as u64);
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.check_all()
    }

    /// Looks for a collision among all the lines so far.
    pub fn check_all(&mut self) -> Result<()> {
        if self.file.is_none() {
            return Ok(());
        }
        self.write_run()?;
        let (file, mut end) = (self.file.as_ref().expect("it has runs"), 0);
        let mut runs = Vec::from_iter(self.runs.iter().map(|&bytes| {
            end += bytes;
            BufReader::with_capacity(
                MERGE_BYTES / self.runs.len(),
                Within { file, at: end - bytes }.take(bytes),
            )
        }));
        let mut heads = BinaryHeap::new();
        for (run, bytes) in runs.iter_mut().enumerate() {
            heads.extend(next(bytes)?.map(|point| Reverse((point, run))));
        }
        let (mut last, mut given) = (None, 0);
        while let Some(Reverse(([time, hash, fields], run))) = heads.pop() {
            if last.replace((time, hash)) != Some((time, hash)) {
                given = 0;
            }
            if given & fields != 0 {
                return Err(self.refusal("one series", time.cast_signed()));
            }
            given |= fields;
            if runs[run].buffer().len() < size_of::<Stored>() {
                crate::guard::check()?;
            }
            heads.extend(next(&mut runs[run])?.map(|point| Reverse((point, run))));
        }
        Ok(())
    }
}

/// Reads a file from a place of its own.
struct Within<'f> {
    file: &'f ScratchFile,
    at: u64,
}

impl Read for Within<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let count = self.file.reader.read_at(buffer, self.at)?;
        self.at += count as u64;
        Ok(count)
    }
}

fn next(run: &mut BufReader<Take<Within>>) -> Result<Option<[u64; 3]>> {
    let mut point = Stored::default();
    match run.read_exact(point.as_flattened_mut()) {
        Ok(()) => Ok(Some(point.map(u64::from_le_bytes))),
        Err(end) if end.kind() == ErrorKind::UnexpectedEof => Ok(None),
        Err(error) => Err(DataFusionError::from(error).into()),
    }
}

#[test]
fn a_collision_is_found_in_whichever_runs_its_lines_lie() {
    use rand::{RngExt, SeedableRng};
    let folder = tempfile::tempdir().unwrap();
    let disk = crate::general::Spills::in_folder(&folder.path().join("spills")).unwrap().disk();
    let (mut random, mut outcomes) = (rand::rngs::StdRng::seed_from_u64(1), [0; 2]);
    for _ in 0..300 {
        let mut collisions = Collisions::on(disk.clone(), String::new(), random.random_range(1..40));
        let (mut seen, mut collides, mut is_refused) = (windlass_base::HashSet::default(), false, false);
        for _ in 0..random.random_range(0..60) {
            let (series, time) = ([random.random_range(0..8)], random.random_range(-10..10));
            let (field, mut fields) = ([0, 1, 64, 65][random.random_range(0..4)], [0; 2]);
            fields[field / 64] = 1 << (field % 64);
            collides |= !seen.insert((series, time, field));
            is_refused = is_refused
                || collisions.add(&Written { series: &series, values: &[], fields: &fields, time }).is_err();
        }
        assert_eq!(is_refused || collisions.finish().is_err(), collides);
        outcomes[usize::from(collides)] += 1;
    }
    assert!(outcomes.iter().all(|&count| count > 50), "{outcomes:?}");
}
