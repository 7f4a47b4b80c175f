//! Keeps the health that this process reports up to date: its room, the speed of its disk, and its progress.
//! All of it only decides where work goes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::Args;
use crate::beat::next_beat;
use crate::disk::{Position, room};
use crate::group::Group;
use crate::layout::GroupId;
use crate::peer::Disk;
use crate::router::Router;
use crate::state::State;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOK_WHILE_STARTING: Duration = Duration::from_millis(20);
const ADJUST_RESERVE_EVERY: Duration = Duration::from_secs(1);

/// A disk is slow if, at this many of the last 16 looks, a leader here had been waiting this long for it to
/// sync an entry that *both* followers had, beyond what their own pace explains. So disks that are all slow together, or shared, cause no change.
const SLOW_LOOKS: u32 = 4;
const SLOW_WAIT: Duration = Duration::from_millis(40);

/// A disk is hung while a log on it has been waiting for one sync at this many looks. They are counted, and not
/// timed, so that a pause of the whole process is not blamed on its disk.
const HUNG_LOOKS: u32 = 20;

/// How long a disk counts as slow. Only leading again can show that it has mended, at the price of some slow
/// writes, so this doubles each time that it turns out not to have.
const FIRST_PROBATION: Duration = Duration::from_secs(5);
const LONGEST_PROBATION: Duration = Duration::from_secs(320);

struct DiskJudge {
    /// One bit for each recent look.
    held_up: u16,
    slow_until: Option<Instant>,
    probation: Duration,
}

impl DiskJudge {
    fn judge(&mut self, now: Instant, held_up: bool, hung: bool) -> Disk {
        self.held_up = self.held_up << 1 | u16::from(held_up);
        if hung || self.held_up.count_ones() >= SLOW_LOOKS {
            self.probation = match self.slow_until {
                Some(until) if now < until => self.probation,
                Some(until) if now < until + LONGEST_PROBATION / 4 => {
                    LONGEST_PROBATION.min(2 * self.probation)
                }
                _ => FIRST_PROBATION,
            };
            self.slow_until = Some(now + self.probation);
        }
        match self.slow_until {
            _ if hung => Disk::Hung,
            Some(until) if now < until => Disk::Slow,
            _ => Disk::Well,
        }
    }
}

pub async fn run(args: Args, router: Arc<Router>) -> anyhow::Result<()> {
    let (peers, mut caught_up) = (&router.peers, false);
    let mut judge = DiskJudge { held_up: 0, slow_until: None, probation: FIRST_PROBATION };
    let mut stuck_at: BTreeMap<GroupId, (Position, u32)> = BTreeMap::new();
    let mut adjusting: Option<(JoinHandle<_>, Instant)> = None;
    loop {
        let (now, groups) = (Instant::now(), router.groups.all());
        let free = peers.look_at_room().with_context(|| format!("cannot examine {}", args.dir.display()))?;
        if adjusting.as_ref().is_none_or(|(task, at)| task.is_finished() && now - *at > ADJUST_RESERVE_EVERY)
        {
            let keys: usize = groups.iter().map(|it| it.storage.applied.lock().state.object_count()).sum();
            let min_free = args.min_free.as_u64();
            // A failure leaves a smaller reserve, until the next time.
            adjusting =
                Some((spawn_blocking(move || room::adjust_reserve(free, min_free, keys as u64)), now));
        }

        // A process that is given a further seat stays ready while it copies that group.
        caught_up |= peers.has_joined(peers.me) && groups.iter().all(|group| group.is_caught_up());
        let behind = groups.iter().filter_map(|group| {
            let synced = group.storage.syncing_from()?;
            let same = stuck_at.get(&group.id).filter(|(before, _)| *before == synced);
            Some((group.id, (synced, same.map_or(0, |(_, looks)| looks + u32::from(caught_up)))))
        });
        stuck_at = behind.collect();
        let hung = stuck_at.values().any(|(_, looks)| *looks >= HUNG_LOOKS);
        let held_up = (groups.iter().filter(|group| group.leader() == Some(peers.me))).any(|group| {
            group.storage.apply_waits_since.lock().is_some_and(|since| now - since >= SLOW_WAIT)
        });
        peers.report_disk(judge.judge(now, held_up, hung));

        let live =
            |group: &Arc<Group>| group.storage.applied.lock().chunks.live_bytes().values().sum::<u64>();
        let ids =
            |is_one: fn(&Group) -> bool| groups.iter().filter(|it| is_one(it)).map(|it| it.id).collect();
        let (whole, held_up) = (ids(Group::is_whole), ids(|group| group.trouble().is_some()));
        let used = groups.iter().map(live).sum();
        peers.report_profile(|it| (it.used, it.caught_up, it.held_up) = (used, whole, held_up));
        // Until it has recovered, its state may be of a history that was given up.
        if let Some(root) = router.groups.get(GroupId::ROOT).filter(|root| root.has_recovered()) {
            let State { level, seating, .. } = root.storage.applied.lock().state.clone();
            peers.follow_root(level, &seating);
        }

        if caught_up && peers.is_kept_by_most(GroupId::ROOT) && !groups.iter().any(|group| group.doubts_map())
        {
            peers.set_untold_loss(false);
        }
        peers.count_rivals();
        let snapshot_open = router.snapshots.any_in_use();
        peers.report(|health| (health.caught_up, health.snapshot_open) = (caught_up && !hung, snapshot_open));
        next_beat(if caught_up { LOOK_EVERY } else { LOOK_WHILE_STARTING }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hiccup_is_forgiven_and_each_relapse_doubles_the_probation() {
        let mut judge = DiskJudge { held_up: 0, slow_until: None, probation: FIRST_PROBATION };
        let mut now = Instant::now();
        let mut slow_looks_after = |held_up: u32| {
            let verdicts = (0..600).map(|look| {
                now += LOOK_EVERY;
                judge.judge(now, look < held_up, false)
            });
            verdicts.filter(|verdict| *verdict == Disk::Slow).count()
        };
        // The verdict stands for 12 more looks, until the first of the four has left the window.
        assert_eq!([3, 4, 4, 0, 4].map(&mut slow_looks_after), [0, 12 + 50, 12 + 100, 0, 12 + 50]);
    }
}
