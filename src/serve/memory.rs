//! How much memory a node takes, and how it is shared out.

use std::fs::read_to_string;
use std::path::Path;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

/// How `--memory` is shared out. The rest is for code, stacks, connections and the allocator's slack.
pub struct Memory {
    pub total: ByteSize,
    pub node: usize,
    pub requests: usize,
    pub queries: usize,
}

impl Memory {
    /// Below this, the 10 MiB body that clients rely on would not fit.
    const MIN: ByteSize = ByteSize::mib(320);
    pub const DEFAULT: ByteSize = ByteSize::gib(2);

    pub fn new(given: Option<ByteSize>) -> Result<Self> {
        let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self::within(given, cgroup_limit(&groups, Path::new("/sys/fs/cgroup")))
    }

    fn within(given: Option<ByteSize>, limit: Option<ByteSize>) -> Result<Self> {
        // A cgroup also counts the kernel's socket buffers.
        let fits = limit.map_or(ByteSize(u64::MAX), |limit| ByteSize(limit.as_u64() / 5 * 4));
        let total = given.unwrap_or(Self::DEFAULT.min(fits));
        let least = ByteSize(Self::MIN.as_u64() / 4 * 5);
        ensure!(
            given.is_some() || total >= Self::MIN,
            "a node needs a container or cgroup with {least} of memory"
        );
        ensure!(total >= Self::MIN, "--memory must be at least {}", Self::MIN);
        if total > fits {
            tracing::warn!(
                "--memory is {total}, but only {fits} fits this cgroup's limit, so the node may be killed"
            );
        }
        let eighth = total.as_u64() as usize / 8;
        Ok(Self { total, node: 4 * eighth, requests: eighth, queries: eighth })
    }
}

/// The lowest limit of the groups that `/proc/self/cgroup` names, and of those above them. A container sees its
/// own group as the root, whatever that file calls it.
fn cgroup_limit(groups: &str, root: &Path) -> Option<ByteSize> {
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, files) = match controllers {
            "" => (root.to_owned(), &["memory.max", "memory.high"][..]),
            _ if controllers.split(',').any(|name| name == "memory") => {
                (root.join("memory"), &["memory.limit_in_bytes"][..])
            }
            _ => return None,
        };
        let paths =
            Path::new(group).ancestors().flat_map(|group| files.iter().map(move |file| group.join(file)));
        paths.filter_map(|path| read_to_string(root.join(path)).ok()?.trim().parse().ok()).min()
    });
    limits.min().map(ByteSize)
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
        ] {
            let file = root.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, limit).unwrap();
        }
        let limit = |groups| cgroup_limit(groups, root.path()).map(|limit| limit.as_u64());
        assert_eq!(limit("0::/a/b\n"), Some(700));
        assert_eq!(limit("5:cpu:/a\n4:memory:/docker/1234\n0::/\n"), Some(900));
        assert_eq!(limit("0::/c\n"), None);
    }

    #[test]
    fn the_default_is_the_lesser_of_two_gibibytes_and_what_fits() {
        let total = |given: Option<u64>, limit: Option<u64>| {
            let memory = Memory::within(given.map(ByteSize::mib), limit.map(ByteSize::mib));
            memory.ok().map(|memory| memory.total.as_u64() >> 20)
        };
        assert_eq!([total(None, None), total(None, Some(8000))], [Some(2048); 2]);
        assert_eq!(total(None, Some(1000)), Some(800));
        assert_eq!(total(Some(4000), Some(1000)), Some(4000));
        assert_eq!([total(None, Some(399)), total(Some(300), None)], [None; 2]);
    }
}
