//! How much memory a node takes, and how it is shared out.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use windlass_base::cgroup::Groups;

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
        Self::within(given, Groups::own().memory_bytes().map(ByteSize))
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

#[cfg(test)]
mod tests {
    use super::*;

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
