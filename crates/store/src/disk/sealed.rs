//! Small files that are replaced whole: `WLST`, the level, a value, and a CRC-32 of all three.
//!
//! Each is kept twice, as `NAME` and `NAME.copy`, since no peer holds the same thing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;

use crate::LEVEL;
use crate::codec::{Codec, decode, encode_pieces};

const MAGIC: [u8; 4] = *b"WLST";

pub enum Loaded<T> {
    Intact(T),
    Absent,
    Damaged,
}

fn copies(path: &Path) -> [PathBuf; 2] {
    [path.to_owned(), path.with_extension("copy")]
}

/// `level` is the lowest at which the value can be read.
pub fn seal(level: u16, value: &impl Codec) -> Vec<Bytes> {
    let (mut pieces, mut sum) = (encode_pieces(&(MAGIC, level)), crc32fast::Hasher::new());
    pieces.extend(encode_pieces(value));
    pieces.iter().for_each(|piece| sum.update(piece));
    pieces.extend(encode_pieces(&sum.finalize()));
    pieces
}

/// Replaces the file at `path` atomically and durably, waiting for room if need be.
pub fn store(path: &Path, level: u16, value: &impl Codec) -> io::Result<()> {
    let (draft, pieces) = (path.with_extension("new"), seal(level, value));
    for path in copies(path) {
        let write = || {
            let mut file = super::patiently(|| File::create(&draft))?;
            pieces.iter().try_for_each(|piece| file.write_all(piece))?;
            file.sync_all()?;
            fs::rename(&draft, &path)
        };
        // Half a draft would only take room from the log.
        super::room::insist(|| write().inspect_err(|_| drop(fs::remove_file(&draft))))?;
    }
    super::sync_dir(path.parent().expect("a file is in a folder"))
}

/// The level of one copy, and its value's bytes.
fn unseal(path: &Path) -> io::Result<Loaded<(u16, Bytes)>> {
    let mut bytes = match super::patiently(|| fs::read(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Loaded::Absent),
        Err(error) if super::is_bad_sector(&error) => return Ok(Loaded::Damaged),
        other => Bytes::from(other?),
    };
    let sum = bytes.split_off(bytes.len().saturating_sub(4));
    let is_whole = sum == crc32fast::hash(&bytes).to_le_bytes()[..];
    Ok(match <([u8; 4], u16)>::get(&mut bytes) {
        Ok((MAGIC, level)) if is_whole => Loaded::Intact((level, bytes)),
        _ => Loaded::Damaged,
    })
}

/// Reads the first copy that is intact, and `is_ours`.
pub fn load<T: Codec>(path: &Path, is_ours: impl Fn(&T) -> bool) -> anyhow::Result<Loaded<T>> {
    let mut found = Loaded::Absent;
    for path in copies(path) {
        let name = path.display();
        match unseal(&path).with_context(|| format!("cannot read {name}"))? {
            Loaded::Intact((level, bytes)) => {
                ensure!(
                    level <= LEVEL,
                    "{name} needs store level {level}, and this binary has level {LEVEL}"
                );
                let value = decode(bytes).with_context(|| format!("cannot decode {name}"))?;
                if is_ours(&value) {
                    return Ok(Loaded::Intact(value));
                }
                super::report_damage(&path, super::FOREIGN);
                found = Loaded::Damaged;
            }
            Loaded::Damaged => found = Loaded::Damaged,
            Loaded::Absent => {}
        }
    }
    Ok(found)
}

/// Whether both copies are on the disk, intact and alike. Damage is reported.
pub fn is_sound(path: &Path) -> io::Result<bool> {
    let mut intact = Vec::new();
    for path in copies(path) {
        match unseal(&path)? {
            Loaded::Intact((level, bytes)) => intact.push((level, xxhash_rust::xxh3::xxh3_128(&bytes))),
            Loaded::Damaged => super::report_damage(&path, "it fails its checksum"),
            Loaded::Absent => {}
        }
    }
    Ok(matches!(&intact[..], [first, second] if first == second))
}
