//! Which bodies a replica takes when disks fill up. Deletes are always taken, but the log has one order, so a
//! body that no majority will take would hold them up for good.

use super::Group;
use crate::command::{Command, Proposal};
use crate::peer::Disk;
use crate::raft::{Append, Entry};
use crate::seating::Seating;

/// What counts as a small put, and as a small message to a follower.
const SMALL_BYTES: usize = 256 << 10;

/// A put of this size costs little more than a delete, and is how a client fences a writer that has failed.
const TINY_BYTES: usize = 64;

impl Group {
    /// As the leader, whether to propose this.
    pub(super) fn has_room_for(&self, Proposal { command, body }: &Proposal) -> bool {
        let len = body.data().len();
        self.reach_level_of(command);
        self.look_before_taking(len);
        // A client rewrites its lists of objects, which takes no room in the end, before it deletes any.
        let size_of = |key| self.storage.applied.lock().state.object(key).map(|it| it.meta.size);
        let makes_way = || match command.unrouted().1 {
            Command::Put { key, parts, .. } if parts.is_empty() && len <= SMALL_BYTES => {
                len <= TINY_BYTES
                    || self.peers.vital.iter().any(|prefix| key.starts_with(prefix))
                    || size_of(key).is_some()
            }
            // It holds a key for what is left of a larger object.
            Command::Put { key, parts, .. } if parts.is_empty() => {
                size_of(key).is_some_and(|it| it <= TINY_BYTES as u64) && self.all_stay_above_half(len)
            }
            _ => false,
        };
        if len == 0 || self.peers.have_room(self.peers.me, &self.replicas()) {
            return true;
        }
        let is_taken = self.peers.have_room_for_small_puts(&self.replicas()) && makes_way();
        if is_taken {
            self.peers.note_small_put(len);
        }
        is_taken
    }

    /// Whether the replicas that are up would take this body with half of `--min-free` to spare. They tell of their room late, so
    /// it must be small beside that.
    fn all_stay_above_half(&self, bytes: usize) -> bool {
        let has_room = |free, min_free| bytes as u64 <= min_free / 8 && free >= min_free / 2 + bytes as u64;
        let is_fit = |&slot: &_| self.peers.profile(slot).is_some_and(|it| has_room(it.free, it.min_free));
        self.replicas().iter().filter(|&&slot| self.peers.health(slot).is_some()).all(is_fit)
    }

    /// As a follower, whether to append these entries. One that declines falls behind, and is then sent
    /// snapshots. Those take no room, and tell it what it may delete.
    pub(super) fn should_take(&self, request: &Append) -> bool {
        request
            .entries
            .iter()
            .filter_map(|entry| entry.proposal.as_ref())
            .for_each(|it| self.reach_level_of(&it.command));
        if self.peers.disk() == Disk::Hung {
            return request.entries.is_empty();
        }
        let bytes = |entries: &[Entry]| entries.iter().map(Entry::body_len).sum::<usize>();
        let len = bytes(&request.entries);
        self.look_before_taking(len);
        if !self.peers.is_out_of_space() || len == 0 {
            return true;
        }
        let peers = &self.peers;
        let is_roomier =
            |slot| peers.has_room_for_small_puts(slot) && !peers.has_room_for_small_puts(peers.me);
        let other_has_room = |slot| {
            slot != request.vote.leader_id.node_id
                && (peers.takes_bodies(slot) || peers.can_hold(slot) && is_roomier(slot))
        };
        let committed = request.entries.partition_point(|entry| Some(entry.log_id) <= request.committed);
        !self.others().any(other_has_room) && bytes(&request.entries[..committed]) <= SMALL_BYTES
    }

    /// A command shows that the store has its level. That goes into the roster before the command goes into the
    /// log, so that an older binary refuses the folder, and does not take the record for a torn one.
    fn reach_level_of(&self, command: &Command) {
        if command.level() > 1 {
            self.peers.follow_root(command.level(), &Seating::default());
        }
    }

    /// A bulk load can use up all of `--min-free` between two of the monitor's looks, and small puts all that is left of it.
    fn look_before_taking(&self, bytes: usize) {
        if bytes > SMALL_BYTES || bytes > 0 && self.peers.is_out_of_space() {
            _ = self.peers.look_at_room();
        }
    }
}
