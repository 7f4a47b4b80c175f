//! The replicas that this process holds. They follow the roster: one is opened when the process is given a seat,
//! and its files are deleted when the seat's next holder has copied them. Until then it stays open, as a witness.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::beat::next_beat;
use crate::disk::{memo, patiently};
use crate::group::Group;
use crate::group::storage::{Storage, blocking};
use crate::layout::{GroupId, Slot};
use crate::peer::{Peers, UNFOUNDED};
use crate::seating::Seating;

const LOOK_WHILE_JOINING: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Replicas {
    dir: PathBuf,
    peers: Arc<Peers>,
    open: RwLock<BTreeMap<GroupId, Arc<Group>>>,
    /// The seating that was last acted on.
    followed: Mutex<Seating>,
}

pub fn folder(dir: &Path, group: GroupId) -> PathBuf {
    dir.join(format!("group-{group}"))
}

impl Replicas {
    pub async fn open(dir: &Path, peers: &Arc<Peers>) -> anyhow::Result<Self> {
        let (root, stamp) = (folder(dir, GroupId::ROOT), peers.stamp(GroupId::ROOT));
        if !peers.has_joined(peers.me) && root.is_dir() {
            // If every roster is lost, only the root group's log says who holds which group.
            let state = blocking(move || Storage::committed_state(&root, stamp)).await?;
            peers.follow_root(state.level, &state.seating);
        }
        let followed = Mutex::new(peers.roster().seating);
        let replicas = Self { dir: dir.to_owned(), peers: peers.clone(), open: RwLock::default(), followed };
        replicas.report_held(peers.roster().seating.version).await?;
        replicas.follow_roster(&[]).await?;
        Ok(replicas)
    }

    /// This process's replica of a group that it has a seat in.
    pub fn get(&self, id: GroupId) -> Option<Arc<Group>> {
        self.get_even_former(id).filter(|group| group.is_seated())
    }

    pub fn get_even_former(&self, id: GroupId) -> Option<Arc<Group>> {
        self.open.read().get(&id).cloned()
    }

    pub fn all(&self) -> Vec<Arc<Group>> {
        self.open.read().values().filter(|group| group.is_seated()).cloned().collect()
    }

    /// Joins the store, and runs the replicas. Returns only if the process must stop.
    pub async fn run(&self) -> anyhow::Result<()> {
        if self.peers.me == Slot(0) && self.peers.waits_to_be_founded() {
            tracing::warn!("{UNFOUNDED}");
        }
        if self.peers.is_returning().await {
            Group::return_all(&self.all(), &self.peers).await?;
        }
        while !self.peers.has_joined(self.peers.me) {
            // The roster may still change. The replicas that are open when the process joins must be its own.
            let roster = self.peers.roster();
            self.follow_roster(&[]).await?;
            let groups = self.all();
            if self.peers.hears_enough_to_join()?
                && !join_all(groups.iter().map(|it| it.allows_joining())).await.contains(&false)
            {
                self.peers.join(&roster);
            }
            sleep(LOOK_WHILE_JOINING).await;
        }
        let (mut tasks, mut running) = (JoinSet::new(), Vec::new());
        loop {
            self.follow_roster(&running).await?;
            for group in self.all() {
                if !running.contains(&group.id) {
                    running.push(group.id);
                    tasks.spawn(async move { group.clone().run().await.map(|()| group.id) });
                }
            }
            tokio::select! {
                Some(ended) = tasks.join_next() => {
                    let ended = ended??;
                    running.retain(|id| *id != ended);
                }
                () = self.peers.news() => {}
                () = next_beat(LOOK_EVERY) => {}
            }
        }
    }

    /// Opens the replicas that are missing, and deletes those that have passed to others and are not `running`.
    async fn follow_roster(&self, running: &[GroupId]) -> anyhow::Result<()> {
        let (roster, me) = (self.peers.roster(), self.peers.me);
        let seats = roster.groups_on(me);
        // Only the roster's word that others hold a group, and never the lack of a word, lets its files go.
        let has_passed = |id: &GroupId| {
            roster.seating.moved.contains_key(id)
                && !(seats.contains(id)
                    || running.contains(id)
                    || roster.seating.former_holder(*id) == Some(me))
        };
        let held = self.peers.profile(me).unwrap_or_default().held;
        let mut passed: BTreeSet<GroupId> =
            held.iter().chain(self.open.read().keys()).copied().filter(has_passed).collect();
        for id in &passed {
            self.open.write().remove(id);
        }
        // Seats that an old disk has brought back can name holders that have nothing.
        passed.retain(|id| roster.end_of_joined() == 0 || self.peers.is_kept_by_most(*id));
        for id in &passed {
            _ = self.peers.stamp(*id).map(memo::remove);
            let folder = folder(&self.dir, *id);
            if let Err(error) = blocking(move || delete(&folder)).await {
                tracing::warn!("cannot delete the files of group {id} yet: {error}");
            }
        }
        let (before, Seating { version, change, .. }) =
            (std::mem::replace(&mut *self.followed.lock(), roster.seating.clone()), &roster.seating);
        let begun =
            change.filter(|it| it.to == me && before.change.is_none() && before.version + 1 == *version);
        let witnessed = change.filter(|it| it.from == me && self.get_even_former(it.group).is_none());
        let missing = seats.into_iter().filter(|id| !running.contains(id) && self.get(*id).is_none());
        for id in missing.chain(witnessed.map(|it| it.group)) {
            // A witness may be getting its seat back.
            self.open.write().remove(&id);
            let (dir, peers) = (self.dir.clone(), self.peers.clone());
            let seated_at = begun.filter(|it| it.group == id).map(|_| *version);
            let group = blocking(move || Group::open(id, folder(&dir, id), &peers, seated_at)).await?;
            self.open.write().insert(id, group);
        }
        let is_known = self.peers.profile(me).is_some_and(|it| it.seating == roster.seating.version);
        if !is_known || !passed.is_empty() {
            self.report_held(roster.seating.version).await?;
        }
        Ok(())
    }

    async fn report_held(&self, seating: u64) -> anyhow::Result<()> {
        let dir = self.dir.clone();
        let held = blocking(move || held_in(&dir))
            .await
            .with_context(|| format!("cannot read {}", self.dir.display()))?;
        self.peers.report_profile(|profile| (profile.seating, profile.held) = (seating, held));
        Ok(())
    }
}

/// The groups that have any file in `dir`.
fn held_in(dir: &Path) -> io::Result<Vec<GroupId>> {
    let mut held = Vec::new();
    for entry in patiently(|| fs::read_dir(dir))? {
        let entry = entry?;
        if let Some(id) =
            entry.file_name().to_str().and_then(|name| name.strip_prefix("group-")?.parse().ok())
            && patiently(|| fs::read_dir(entry.path()))?.next().is_some()
        {
            held.push(GroupId(id));
        }
    }
    Ok(held)
}

/// The folder goes last, since its presence is what has a failed attempt repeated.
fn delete(folder: &Path) -> io::Result<()> {
    match fs::remove_file(Storage::mark_path(folder)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => fs::remove_dir_all(folder),
    }
}
