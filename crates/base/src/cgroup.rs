//! The limits that Linux's control groups put on this process.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

/// The groups of a process, in either version.
pub struct Groups {
    /// As in `/proc/self/cgroup`.
    listing: String,
    root: PathBuf,
}

impl Groups {
    pub fn own() -> Self {
        Self {
            listing: read_to_string("/proc/self/cgroup").unwrap_or_default(),
            root: "/sys/fs/cgroup".into(),
        }
    }

    pub fn memory_bytes(&self) -> Option<u64> {
        let limits = |folder: PathBuf| {
            ["memory.max", "memory.high", "memory.limit_in_bytes"].map(|file| number(&folder, file, 0))
        };
        self.folders("memory").flat_map(limits).flatten().min()
    }

    /// The quota of CPU time, which may be a fraction of a core.
    pub fn cores(&self) -> Option<f64> {
        let quota = |folder: PathBuf| {
            let unified = number(&folder, "cpu.max", 0).zip(number(&folder, "cpu.max", 1));
            let first =
                || number(&folder, "cpu.cfs_quota_us", 0).zip(number(&folder, "cpu.cfs_period_us", 0));
            unified.or_else(first).map(|(quota, period)| quota as f64 / period as f64)
        };
        self.folders("cpu").filter_map(quota).min_by(f64::total_cmp)
    }

    /// Those of the groups, and of all above them. A container sees its own group as the root, whatever the listing calls it.
    fn folders(&self, controller: &str) -> impl Iterator<Item = PathBuf> {
        let with_ancestors = move |line| {
            let (controllers, group) = str::split_once(line, ':')?.1.split_once(":/")?;
            let root = match controllers {
                "" => self.root.clone(),
                _ if controllers.split(',').any(|name| name == controller) => self.root.join(controller),
                _ => return None,
            };
            Some(Path::new(group).ancestors().map(move |group| root.join(group)))
        };
        self.listing.lines().filter_map(with_ancestors).flatten()
    }
}

/// `None` also for "max" and -1, which mean no limit.
fn number(folder: &Path, file: &str, word: usize) -> Option<u64> {
    read_to_string(folder.join(file)).ok()?.split_whitespace().nth(word)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_the_process_counts_in_either_version() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("a/b/memory.max", "max\n"),
            ("a/memory.max", "700\n"),
            ("memory/memory.limit_in_bytes", "900\n"),
            ("a/b/cpu.max", "max 100000\n"),
            ("a/cpu.max", "25000 100000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/a/cpu.cfs_quota_us", "30000\n"),
            ("cpu/a/cpu.cfs_period_us", "20000\n"),
        ] {
            let file = root.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, limit).unwrap();
        }
        let limits = |listing: &str| {
            let groups = Groups { listing: listing.into(), root: root.path().into() };
            (groups.memory_bytes(), groups.cores())
        };
        assert_eq!(limits("0::/a/b\n"), (Some(700), Some(0.25)));
        assert_eq!(limits("5:cpu,cpuacct:/a\n4:memory:/docker/1234\n0::/\n"), (Some(900), Some(1.5)));
        assert_eq!(limits("0::/c\n"), (None, None));
    }
}
