//! The objects that a scrub could not read. One that is put back has its erased rows again, and nothing announces that.

use std::collections::VecDeque;

use windlass_blob::s3::directory;
use windlass_blob::{Bucket, StoreError, Version};
use windlass_manifest::Part;

/// One look asks the store about so many, in turn.
const AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Unread(VecDeque<Object>);

struct Object {
    key: String,
    part: Part,
    /// What the tiers had under its key before it was last read. At first it is taken to be missing.
    versions: Vec<Version>,
}

impl Unread {
    pub fn note(&mut self, key: String, part: Part, is_unread: bool) {
        match self.0.iter().position(|it| it.key == key && it.part == part) {
            None if is_unread => self.0.push_back(Object { key, part, versions: Vec::new() }),
            Some(at) if !is_unread => _ = self.0.remove(at),
            _ => {}
        }
    }

    /// Calls `found` with those that may have been put back.
    pub async fn look(&mut self, bucket: &Bucket, mut found: impl FnMut(&Part)) -> Result<(), StoreError> {
        for _ in 0..self.0.len().min(AT_ONCE) {
            self.0.rotate_left(1);
            let (Object { key, part, versions }, mut now) = (&mut self.0[0], Vec::new());
            for tier in [bucket].into_iter().chain(bucket.segments().store()) {
                let listed = tier.list_some(directory(key), Some(&key[..key.len() - 1])).await?;
                now.extend(listed.into_iter().find(|it| it.key == *key).map(|it| it.version));
            }
            if now != *versions && !now.is_empty() {
                found(part);
            }
            *versions = now;
        }
        Ok(())
    }
}
