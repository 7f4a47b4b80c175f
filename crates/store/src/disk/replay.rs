//! Reading a group's files back at start.
//!
//! Every record whose head is intact is found, wherever it lies. The entries that continue the checkpoint, whole
//! and without a gap, are the log: one that this replica once had, though perhaps not its latest. The others are
//! *strays*. One at the very end is a write that a crash tore. One that a later record names is damage, and
//! `group::mending` then gets the log back from the strays of all replicas.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use imbl::OrdMap;

use super::extent::{Extent, read_at};
use super::record::{self, Head};
use super::sealed::{self, Loaded};
use super::stamp::{Stamp, is_foreign};
use super::{FOREIGN, FileId, Position, report_damage};
use crate::codec::{Malformed, codec};
use crate::command::{ChunkId, Command, Proposal};
use crate::raft::{Entry, LogId, ORIGIN, Vote};
use crate::state::State;

/// What a bad sector costs.
const PAGE: u64 = 4096;

/// No log gets this far.
const STAMP_CHUNK: ChunkId = ChunkId(u64::MAX);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub vote: Vote,
    /// Every entry after `state.applied` lies at or after this position.
    pub replay_from: Position,
    pub state: State,
    pub extents: OrdMap<ChunkId, Extent>,
}
codec!(struct Checkpoint { vote, replay_from, state, extents });

impl Checkpoint {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("checkpoint")
    }

    pub fn stamped(mut self, stamp: Option<Stamp>) -> Self {
        let at = |stamp: Stamp| Position { file: FileId::Pack(0), offset: stamp.digest() };
        self.extents.extend(stamp.map(|stamp| (STAMP_CHUNK, Extent { at: at(stamp), len: 0 })));
        self
    }

    /// The digest of its stamp.
    pub fn stamp(&self) -> Option<u64> {
        self.extents.get(&STAMP_CHUNK).map(|extent| extent.at.offset)
    }
}

impl Default for Checkpoint {
    fn default() -> Self {
        Self {
            vote: Vote { leader_id: ORIGIN.leader_id, committed: false },
            replay_from: Position::start_of(FileId::Log(0)),
            state: State::default(),
            extents: OrdMap::new(),
        }
    }
}

/// A log entry without its body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryHead {
    pub previous: LogId,
    pub id: LogId,
    pub command: Option<Command>,
    pub len: u32,
}
codec!(struct EntryHead { previous, id, command, len });

/// An entry on this disk that is not part of the log.
pub struct Stray {
    pub head: EntryHead,
    pub extent: Extent,
    pub is_whole: bool,
}

pub struct Replayed {
    /// The last checkpoint, with the latest vote.
    pub base: Checkpoint,
    pub entries: VecDeque<(Entry, Extent)>,
    pub strays: Vec<Stray>,
    pub next_log: FileId,
    pub next_pack: FileId,
    pub lost_checkpoint: bool,
    /// The log does not reach as far into its files as it is known to have done.
    pub lost_end: bool,
    /// Where the last entry that was found ends.
    found_to: Position,
}

/// `synced` is a position up to which the log is known to have been durable.
pub fn replay(dir: &Path, own: Option<Stamp>, synced: Position) -> anyhow::Result<Replayed> {
    let is_ours = |checkpoint: &Checkpoint| !is_foreign(checkpoint.stamp(), own);
    let (base, lost_checkpoint) = match sealed::load(&Checkpoint::path(dir), is_ours)? {
        Loaded::Intact(checkpoint) => (checkpoint, false),
        Loaded::Absent => (Checkpoint::default(), false),
        Loaded::Damaged => {
            report_damage(&Checkpoint::path(dir), "no copy of it is intact");
            (Checkpoint::default(), true)
        }
    };
    let mut files: Vec<(FileId, u64)> = super::list(dir, std::fs::Metadata::len)?;
    let (from, synced) = (base.replay_from, synced.max(base.replay_from));
    // Numbers that the checkpoint mentions are not used again, even if their files have been lost.
    let used = files.iter().map(|(id, _)| *id).chain(base.extents.values().map(|extent| extent.at.file));
    let (mut last_log, mut last_pack) = (synced.file, FileId::Pack(0));
    for id in used {
        let last = if matches!(id, FileId::Log(_)) { &mut last_log } else { &mut last_pack };
        *last = id.max(*last);
    }
    let mut replayed = Replayed {
        base,
        entries: VecDeque::new(),
        strays: Vec::new(),
        next_log: last_log.next(),
        next_pack: last_pack.next(),
        lost_checkpoint,
        lost_end: false,
        found_to: Position::start_of(FileId::Log(0)),
    };
    files.retain(|(id, _)| (from.file..=last_log).contains(id));
    let is_foreign =
        |(id, _): &mut (FileId, u64)| is_foreign(Stamp::of_log(dir, *id).map(|it| it.digest()), own);
    for (id, _) in files.extract_if(.., is_foreign) {
        report_damage(&id.path(dir), FOREIGN);
        replayed.base.extents = replayed.base.extents.into_iter().filter(|it| it.1.at.file != id).collect();
    }
    for &(id, size) in &files {
        let (at, path) = (from.max(Position::start_of(id)), id.path(dir));
        let bytes =
            read_log(&path, at.offset, size).with_context(|| format!("cannot read {}", path.display()))?;
        replayed.scan(at, bytes).with_context(|| format!("{} is from a later release", path.display()))?;
    }
    let is_there =
        synced.offset == 0 || files.iter().any(|(id, size)| *id == synced.file && *size >= synced.offset);
    replayed.lost_end = !is_there && replayed.found_to < synced;
    if replayed.lost_end {
        report_damage(&synced.file.path(dir), "it is missing or cut short");
    } else if let Some(stray) = replayed.strays.first().filter(|_| replayed.had() > replayed.last()) {
        let why = format!("the log breaks off after entry {}", replayed.last().index);
        report_damage(&stray.extent.at.file.path(dir), &why);
    }
    Ok(replayed)
}

/// A log file from `start` on, with zeros for the pages that the disk cannot read.
fn read_log(path: &Path, start: u64, size: u64) -> io::Result<Bytes> {
    let file = File::open(path)?;
    // A killed process leaves unsynced records, which we are about to vouch for.
    file.sync_data()?;
    let read = |from: u64, to: u64| read_at(&file, from, to.saturating_sub(from) as usize);
    match read(start, size) {
        Err(error) if super::is_bad_sector(&error) => {
            let pages = (start / PAGE..size.div_ceil(PAGE)).map(|page| {
                let (from, to) = (start.max(page * PAGE), size.min((page + 1) * PAGE));
                read(from, to).unwrap_or_else(|_| vec![0; (to - from) as usize].into())
            });
            Ok(pages.flatten().collect())
        }
        whole => whole,
    }
}

impl Replayed {
    /// The end of the log.
    pub fn last(&self) -> LogId {
        self.entries.back().map_or(self.base.state.applied, |(entry, _)| entry.log_id)
    }

    /// The latest entry that was on this disk. A torn record does not count, since it was never acknowledged.
    pub fn had(&self) -> LogId {
        let named = self.strays.iter().map(|it| if it.is_whole { it.head.id } else { it.head.previous });
        named.fold(self.last(), Ord::max)
    }

    fn scan(&mut self, start: Position, bytes: Bytes) -> Result<(), Malformed> {
        let mut skip = 0;
        while let Some(ahead) = bytes.get(skip..).and_then(|rest| memchr::memmem::find(rest, &record::MAGIC))
        {
            skip += ahead;
            let Some((head, body, extent)) = record::read(start.plus(skip as u64), bytes.slice(skip..))?
            else {
                skip += 1;
                continue;
            };
            skip = (extent.end().offset - start.offset) as usize;
            let (previous, id, command) = match head {
                Head::Entry { previous, id, command } => (previous, id, command),
                Head::Vote(vote) if vote > self.base.vote => {
                    self.base.vote = vote;
                    continue;
                }
                Head::Vote(_) => continue,
            };
            self.found_to = extent.end();
            let Some(kept) = previous.index.checked_sub(self.base.state.applied.index) else { continue };
            let kept = kept as usize;
            match body {
                // Written again, by a repair that was interrupted.
                _ if self.id_at(kept + 1) == Some(id) => {}
                // It replaces whatever followed `previous`.
                Some(body) if self.id_at(kept) == Some(previous) => {
                    self.entries.truncate(kept);
                    let proposal = command.map(|command| Proposal { command, body });
                    self.entries.push_back((Entry { log_id: id, proposal }, extent));
                }
                _ => {
                    let head = EntryHead { previous, id, command, len: extent.len };
                    self.strays.push(Stray { head, extent, is_whole: body.is_some() });
                }
            }
        }
        Ok(())
    }

    /// The entry that comes `steps` after the checkpoint's last.
    fn id_at(&self, steps: usize) -> Option<LogId> {
        match steps.checked_sub(1) {
            None => Some(self.base.state.applied),
            Some(at) => self.entries.get(at).map(|(entry, _)| entry.log_id),
        }
    }
}
