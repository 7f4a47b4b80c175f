//! A file system of its own for a store process, which can be filled or lose power.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::libc;
use rustix::fs::{FallocateFlags, fallocate, statvfs, syncfs};
use tokio::process::Command;
use windlass_load::local::disk_usage;

use crate::rig::run;

const HEADROOM: u64 = 1 << 30;
const MKFS: &str = "/usr/sbin/mkfs.ext4";
/// `EXT4_IOC_SHUTDOWN`, and its flag for writing neither the journal nor any data.
const SHUTDOWN: libc::Ioctl = 0x8004_587D_u32 as libc::Ioctl;
const NO_LOG_FLUSH: u32 = 2;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Medium {
    Memory,
    /// ext4 in a file.
    Image,
}

pub(super) fn can_mount_images() -> bool {
    [MKFS, "/dev/loop-control"].iter().all(|path| Path::new(path).exists())
}

/// Stands in for `dir`, the folder of `store`.
pub(super) struct OwnDisk {
    pub store: String,
    pub dir: PathBuf,
    pub medium: Medium,
}

impl OwnDisk {
    fn mount_point(&self) -> PathBuf {
        self.dir.with_extension("disk")
    }

    fn image(&self) -> PathBuf {
        self.dir.with_extension("image")
    }

    pub fn filler(&self) -> PathBuf {
        self.mount_point().join("filler")
    }

    pub async fn move_in(&self) -> Result<()> {
        let (disk, size) = (self.mount_point(), disk_usage(&self.dir) + HEADROOM);
        fs::create_dir(&disk)?;
        if self.medium == Medium::Memory {
            let size = format!("size={size}");
            run(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "tmpfs"]).arg(&disk)).await?;
        } else {
            File::create(self.image())?.set_len(size + HEADROOM)?;
            run(Command::new(MKFS).arg("-q").arg(self.image())).await?;
            self.mount_image().await?;
        }
        copy(&self.dir, &disk.join("data")).await?;
        let root = File::open(&disk)?;
        tokio::task::spawn_blocking(move || syncfs(root)).await??;
        fs::remove_dir_all(&self.dir)?;
        Ok(symlink(disk.join("data"), &self.dir)?)
    }

    pub async fn move_out(&self) -> Result<()> {
        fs::remove_file(&self.dir)?;
        copy(&self.mount_point().join("data"), &self.dir).await?;
        self.unmount().await?;
        if self.medium == Medium::Image {
            fs::remove_file(self.image())?;
        }
        Ok(fs::remove_dir(self.mount_point())?)
    }

    /// Takes all free space but `left` bytes.
    pub fn fill(&self, left: u64) -> Result<()> {
        let filler = File::options().create(true).append(true).open(self.filler())?;
        let disk = statvfs(self.mount_point())?;
        let surplus = (disk.f_bavail * disk.f_frsize).saturating_sub(left);
        // In halves, because the store writes too, and an allocation that no longer fits is undone whole.
        for amount in [surplus / 2, surplus / 4, surplus - surplus / 2 - surplus / 4] {
            _ = fallocate(&filler, FallocateFlags::empty(), filler.metadata()?.len(), amount);
        }
        Ok(())
    }

    /// Loses the page cache and the open journal. What has reached the device stays, as if it had no cache of its own.
    pub async fn cut_power(&self) -> Result<()> {
        let root = File::open(self.mount_point())?;
        // SAFETY: the descriptor is open, and the request only reads the `u32` that it is given.
        let status = unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN, &NO_LOG_FLUSH) };
        Errno::result(status).context("cannot shut a file system down")?;
        drop(root);
        self.unmount().await?;
        self.mount_image().await
    }

    async fn mount_image(&self) -> Result<()> {
        run(Command::new("mount").args(["-o", "loop"]).args([self.image(), self.mount_point()])).await
    }

    async fn unmount(&self) -> Result<()> {
        run(Command::new("umount").arg(self.mount_point())).await
    }
}

pub(super) async fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").arg("-a").args([from, to])).await
}
