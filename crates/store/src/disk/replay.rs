//! Reading a group's files back at start.
//!
//! Whatever is torn or damaged is skipped, and an entry is kept only if it continues the ones kept so
//! far. The result is always a log that this replica once had, though perhaps not its latest. That is
//! the same as an old disk, which recovery makes safe.

use std::collections::VecDeque;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use imbl::OrdMap;

use super::extent::{Extent, read_at};
use super::record::{self, Head};
use super::sealed::{self, Loaded};
use super::{FileId, Position};
use crate::codec::codec;
use crate::command::{ChunkId, Proposal};
use crate::raft::{self, Entry, ORIGIN, Vote};
use crate::state::State;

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

pub struct Replayed {
    /// The last checkpoint, with the latest vote.
    pub base: Checkpoint,
    pub entries: VecDeque<(Entry, Extent)>,
    pub next_log: FileId,
    pub next_pack: FileId,
    /// Names a loss that a crash in the middle of a write cannot explain.
    pub damage: Option<String>,
}

pub fn replay(dir: &Path) -> anyhow::Result<Replayed> {
    let (base, damage) = match sealed::load(&Checkpoint::path(dir))? {
        Loaded::Intact(checkpoint) => (checkpoint, None),
        Loaded::Absent => (Checkpoint::default(), None),
        Loaded::Damaged => (Checkpoint::default(), Some("the checkpoint is damaged".to_owned())),
    };
    let files: Vec<(FileId, u64)> = super::list(dir, std::fs::Metadata::len)?;
    // Numbers that the checkpoint mentions are not used again, even if their files have been lost.
    let used = files.iter().map(|(id, _)| *id).chain(base.extents.values().map(|extent| extent.at.file));
    let (mut last_log, mut last_pack) = (base.replay_from.file, FileId::Pack(0));
    for id in used {
        let last = if matches!(id, FileId::Log(_)) { &mut last_log } else { &mut last_pack };
        *last = id.max(*last);
    }
    let from = base.replay_from;
    let mut replayed = Replayed {
        base,
        entries: VecDeque::new(),
        next_log: last_log.next(),
        next_pack: last_pack.next(),
        damage,
    };
    for (id, size) in files.into_iter().filter(|(id, _)| (from.file..=last_log).contains(id)) {
        let at = from.max(Position::start_of(id));
        let path = id.path(dir);
        let read = File::open(&path).and_then(|file| {
            // A killed process leaves unsynced records, which we are about to vouch for.
            file.sync_data()?;
            read_at(&file, at.offset, size.saturating_sub(at.offset) as usize)
        });
        replayed.scan(at, read.with_context(|| format!("cannot read {}", path.display()))?);
    }
    Ok(replayed)
}

impl Replayed {
    fn scan(&mut self, start: Position, bytes: Bytes) {
        let read = |skip: usize| record::read(start.plus(skip as u64), bytes.slice(skip..));
        let mut skip = 0;
        while let Some((head, body, extent)) = read(skip) {
            skip = (extent.end().offset - start.offset) as usize;
            match head {
                Head::Vote(vote) if vote > self.base.vote => self.base.vote = vote,
                Head::Vote(_) => {}
                Head::Entry { previous, id, command } => {
                    self.link(
                        previous,
                        raft::entry(id, command.map(|command| Proposal { command, body })),
                        extent,
                    );
                }
            }
        }
        if memchr::memmem::find_iter(&bytes[skip..], &record::MAGIC).any(|at| read(skip + at).is_some()) {
            self.damage = Some(format!("{:?} is damaged at byte {}", start.file, start.offset + skip as u64));
        }
    }

    fn link(&mut self, previous: raft::LogId, entry: Entry, extent: Extent) {
        let applied = self.base.state.applied;
        let Some(kept) = previous.index.checked_sub(applied.index) else { return };
        let ours = match kept {
            0 => Some(applied),
            _ => self.entries.get(kept as usize - 1).map(|(entry, _)| entry.log_id),
        };
        if ours == Some(previous) {
            self.entries.truncate(kept as usize);
            self.entries.push_back((entry, extent));
        } else {
            self.damage
                .get_or_insert_with(|| format!("the log has a gap before entry {}", entry.log_id.index));
        }
    }
}
