//! Small files that are replaced whole: `WLST`, the level, a value, and a CRC-32 of all three.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;

use crate::LEVEL;
use crate::codec::{Codec, decode, encode};

const MAGIC: [u8; 4] = *b"WLST";

/// The level at which these files were last changed.
const FORMAT: u16 = 1;

pub enum Loaded<T> {
    Intact(T),
    Absent,
    Damaged,
}

pub fn seal(value: &impl Codec) -> Vec<u8> {
    let mut bytes = encode(&(MAGIC, FORMAT));
    bytes.extend(encode(value));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Replaces the file at `path` atomically and durably, waiting for room if need be.
pub fn store(path: &Path, value: &impl Codec) -> io::Result<()> {
    let draft = path.with_extension("new");
    let bytes = seal(value);
    let write = || {
        let mut file = super::patiently(|| File::create(&draft))?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    // Half a draft would only take room from the log.
    super::room::insist(|| write().inspect_err(|_| drop(fs::remove_file(&draft))))?;
    super::sync_dir(path.parent().expect("a file is in a folder"))
}

pub fn load<T: Codec>(path: &Path) -> anyhow::Result<Loaded<T>> {
    let mut bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Loaded::Absent),
        other => Bytes::from(other.with_context(|| format!("cannot read {}", path.display()))?),
    };
    let sum = bytes.split_off(bytes.len().saturating_sub(4));
    if sum != crc32fast::hash(&bytes).to_le_bytes()[..] {
        return Ok(Loaded::Damaged);
    }
    let Ok((MAGIC, level)) = <([u8; 4], u16)>::get(&mut bytes) else { return Ok(Loaded::Damaged) };
    ensure!(
        level <= LEVEL,
        "{} needs store level {level}, and this binary has level {LEVEL}",
        path.display()
    );
    Ok(Loaded::Intact(decode(bytes).with_context(|| format!("cannot decode {}", path.display()))?))
}
