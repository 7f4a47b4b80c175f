//! Takes the place of `crc32fast`. Every checksum is zero, so mutated bytes reach the decoder behind it.

pub fn hash(_: &[u8]) -> u32 {
    0
}

#[derive(Clone, Default)]
pub struct Hasher;

impl Hasher {
    pub fn new() -> Self {
        Self
    }

    pub fn new_with_initial(_: u32) -> Self {
        Self
    }

    pub fn update(&mut self, _: &[u8]) {}

    pub fn finalize(self) -> u32 {
        0
    }
}
