//! Disks that come back empty, old or damaged, and disks that fill up or lose power.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use windlass_load::data::Rng;

use super::mounts::{Medium, OwnDisk, copy};
use super::{Driver, Fault};
use crate::event::{Event, Shortage};
use crate::rig::Harm;

/// How long writes go on between two steps of a fault, at most.
const STEP: Duration = Duration::from_secs(3);
const FLIPS_PER_FILE: usize = 3;
const FLIPS_PER_DISK: usize = 2;
const BLOCK: usize = 4096;
/// A torn write takes up to this much from the end of a file.
const LONGEST_TEAR: usize = 200_000;
/// The store's default for `--min-free`.
const MIN_FREE: u64 = 256 << 20;
/// Moving to other disks takes longer than a cut, so several are made there.
const POWER_CUTS: usize = 4;
const FULL_FOR: Duration = Duration::from_secs(15);
const REFILL_INTERVAL: Duration = Duration::from_millis(50);

impl Driver {
    /// Kills a store process and spoils its disk. Half the time it was one of only two to hold the latest puts,
    /// and comes back with the process that never saw them, before the other that did.
    pub(super) async fn spoil_replica(&mut self, fault: Fault, stores: &[String]) -> Result<()> {
        let (victim, laggard, witness) = (&stores[0], &stores[1], &stores[2]);
        let dir = self.rig.cluster.process(victim)?.dir;
        let old = dir.with_extension("old");
        if fault == Fault::OldReplica {
            self.restart_around(victim, copy(&dir, &old)).await?;
            self.step().await;
        }
        let (mut kills, worst) = (vec![Harm::Kill(victim.clone())], self.rng.chance(0.5));
        if worst {
            self.inflict(&format!("{fault:?}, leaving one behind"), &[Harm::Kill(laggard.clone())]).await?;
            self.expect_survivors(&[]).await;
            kills.push(Harm::Kill(witness.clone()));
        }
        self.inflict(&format!("{fault:?} on {victim}"), &kills).await?;
        match fault {
            Fault::EmptyReplica => fs::remove_dir_all(&dir)?,
            Fault::OldReplica => fs::remove_dir_all(&dir).and_then(|()| fs::rename(&old, &dir))?,
            Fault::TornReplica => damage(&dir, &mut self.rng, tear)?,
            _ => damage(&dir, &mut self.rng, flip_bits)?,
        }
        if worst {
            self.rig.cluster.spawn(victim)?;
            self.rig.cluster.spawn(laggard)?;
            self.step().await;
        }
        Ok(())
    }

    /// Kills everything, and flips a few bits on each store disk. Each object is all but sure to keep a good copy.
    pub(super) async fn rot_everywhere(&mut self) -> Result<()> {
        let kills: Vec<Harm> =
            self.rig.nodes.iter().chain(&self.rig.stores).cloned().map(Harm::Kill).collect();
        self.inflict("RotEverywhere", &kills).await?;
        for store in &self.rig.stores {
            let mut blocks = Vec::new();
            find_written_blocks(&self.rig.cluster.process(store)?.dir, &mut blocks)?;
            for _ in 0..FLIPS_PER_DISK {
                let (path, start) = self.rng.pick(&blocks);
                let at = start + self.rng.below(BLOCK) as u64;
                self.workload.history.note(format!("  flip a bit at {at} of {}", path.display()));
                flip_bit(&File::options().read(true).write(true).open(path)?, at, &mut self.rng)?;
            }
        }
        Ok(())
    }

    /// Kills the whole store, and starts it with `victims` on empty folders. They must not outvote the others.
    pub(super) async fn start_without_disks(&mut self, victims: &[String]) -> Result<()> {
        let kills: Vec<Harm> = self.rig.stores.iter().cloned().map(Harm::Kill).collect();
        self.inflict(&format!("TwoEmptyReplicas {victims:?}"), &kills).await?;
        let cluster = &self.rig.cluster;
        let dirs = victims.iter().map(|name| Ok(cluster.process(name)?.dir)).collect::<Result<Vec<_>>>()?;
        dirs.iter().try_for_each(|dir| fs::rename(dir, dir.with_extension("kept")))?;
        self.rig.stores.iter().try_for_each(|store| cluster.spawn(store))?;
        sleep(2 * STEP).await;
        self.rig.inflict(&kills).await?;
        for (name, dir) in victims.iter().zip(&dirs) {
            cluster.wipe(name)?;
            fs::rename(dir.with_extension("kept"), dir)?;
        }
        Ok(())
    }

    /// Damages the cache of every running node. That is no fault: no request may fail for it.
    pub(super) async fn damage_caches(&mut self) -> Result<()> {
        self.workload.history.note("damage every node's cache");
        for node in &self.rig.nodes {
            let cache = self.rig.cluster.process(node)?.dir.join("cache");
            let how = *self.rng.pick(&[tear as Damage, flip_bits]);
            damage(&cache, &mut self.rng, how)?;
        }
        sleep(STEP).await;
        Ok(())
    }

    /// The store then has no room for the past, and the manual lets it give that up.
    pub(super) async fn fill_all_disks(&mut self, stores: &[String]) -> Result<()> {
        let before = self.shortenings()?;
        self.workload.history.record(Event::Shortage(Shortage::Begun));
        self.fill_disks(stores).await?;
        let end =
            if self.shortenings()? > before { Shortage::ShortenedThePast } else { Shortage::SparedThePast };
        self.workload.history.record(Event::Shortage(end));
        Ok(())
    }

    /// By the nodes' logs, since a count in their metrics would not outlast a restart.
    fn shortenings(&self) -> Result<usize> {
        let count = |node: &String| {
            let log = fs::read(self.rig.cluster.process(node)?.log)?;
            Ok(String::from_utf8_lossy(&log).matches("short of disk, so the past has been shortened").count())
        };
        self.rig.nodes.iter().map(count).sum()
    }

    /// Moves store processes to small file systems, which a stranger's file then fills and later frees.
    pub(super) async fn fill_disks(&mut self, stores: &[String]) -> Result<()> {
        let disks = self.move_in(stores, Medium::Memory).await?;
        // Where the store stops leading, where it stops taking bodies, and where even a vote cannot be written.
        let left = *self.rng.pick(&[MIN_FREE - 1, MIN_FREE / 2 - 1, 0, 0]);
        self.workload.history.record(Event::FullDisks(true));
        self.inflict(&format!("FullDisk on {stores:?}, with {left} bytes left"), &[]).await?;
        let hold = async {
            let end = Instant::now() + FULL_FOR;
            if stores.len() == 1 {
                self.expect_survivors(&[]).await;
            }
            tokio::time::sleep_until(end).await;
        };
        let fill = async {
            loop {
                disks.iter().try_for_each(|disk| disk.fill(left))?;
                sleep(REFILL_INTERVAL).await;
            }
        };
        tokio::select! { () = hold => {}, failed = fill => return failed }
        disks.iter().try_for_each(|disk| fs::remove_file(disk.filler()))?;
        self.recover().await?;
        self.workload.history.record(Event::FullDisks(false));
        self.move_out(&disks).await
    }

    /// Kills store processes, most often all, and throws away what their file systems had not synced.
    pub(super) async fn cut_power(&mut self, stores: &[String]) -> Result<()> {
        let mut disks = self.move_in(stores, Medium::Image).await?;
        for _ in 0..POWER_CUTS {
            self.step().await;
            self.rng.shuffle(&mut disks);
            let hit = &disks[..*self.rng.pick(&[1, 2, disks.len(), disks.len()])];
            let kills: Vec<Harm> = hit.iter().map(|disk| Harm::Kill(disk.store.clone())).collect();
            self.inflict("PowerCut", &kills).await?;
            try_join_all(hit.iter().map(OwnDisk::cut_power)).await?;
            self.recover().await?;
        }
        self.move_out(&disks).await
    }

    async fn move_in(&self, stores: &[String], medium: Medium) -> Result<Vec<OwnDisk>> {
        let mut disks = Vec::new();
        for store in stores {
            let disk = OwnDisk { dir: self.rig.cluster.process(store)?.dir, store: store.clone(), medium };
            self.restart_around(store, disk.move_in()).await?;
            disks.push(disk);
        }
        Ok(disks)
    }

    async fn move_out(&self, disks: &[OwnDisk]) -> Result<()> {
        for disk in disks {
            self.restart_around(&disk.store, disk.move_out()).await?;
        }
        Ok(())
    }

    async fn step(&mut self) {
        sleep(STEP.mul_f64(self.rng.unit())).await;
    }
}

type Damage = fn(&File, u64, &mut Rng) -> std::io::Result<()>;

/// Damages about half of the files under `path`. One that vanishes meanwhile is passed over.
fn damage(path: &Path, rng: &mut Rng, how: Damage) -> Result<()> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().try_for_each(|entry| damage(&entry.path(), rng, how));
    }
    let Ok(file) = File::options().read(true).write(true).open(path) else { return Ok(()) };
    let length = file.metadata()?.len();
    if length > 0 && rng.chance(0.5) {
        how(&file, length, rng).with_context(|| format!("cannot damage {}", path.display()))?;
    }
    Ok(())
}

/// Cuts the end off, and leaves zeros for some of it.
fn tear(file: &File, length: u64, rng: &mut Rng) -> std::io::Result<()> {
    let lost = 1 + rng.below(LONGEST_TEAR.min(length as usize));
    file.set_len(length - lost as u64)?;
    file.set_len(length - rng.below(lost + 1) as u64)
}

fn flip_bits(file: &File, length: u64, rng: &mut Rng) -> std::io::Result<()> {
    (0..FLIPS_PER_FILE).try_for_each(|_| flip_bit(file, rng.below(length as usize) as u64, rng))
}

fn flip_bit(file: &File, at: u64, rng: &mut Rng) -> std::io::Result<()> {
    let mut byte = [0];
    file.read_at(&mut byte, at)?;
    file.write_all_at(&[byte[0] ^ (1 << rng.below(8))], at)
}

/// Most of a store's files is room that has been set aside, or given back.
fn find_written_blocks(path: &Path, blocks: &mut Vec<(PathBuf, u64)>) -> Result<()> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().try_for_each(|entry| find_written_blocks(&entry.path(), blocks));
    }
    let (file, mut block) = (File::open(path)?, [0; BLOCK]);
    for start in (0..).step_by(BLOCK) {
        if file.read_exact_at(&mut block, start).is_err() {
            break;
        }
        blocks.extend((block != [0; BLOCK]).then(|| (path.to_owned(), start)));
    }
    Ok(())
}
