//! The bytes of pages and indexes.
//!
//! ```text
//! object   seal | its place | the size of its contents | the contents, as an LZ4 block
//! page     for each row, by rising key: its key, its other cells; each after its length
//! index    for each page, in order: its first key, its file, the size of its contents
//! ```

use bytes::Bytes;
use windlass_base::{ClusterId, DecodeError, Reader, Seal, Writer};
use windlass_catalog::records::ASSET_TABLE;
use windlass_catalog::wire::Wire;
use windlass_catalog::{AssetFile, wire_struct};

use crate::Place;

/// LZ4 makes nothing smaller than this many times.
const MAX_RATIO: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct Kind([u8; 4]);

impl Kind {
    pub const PAGE: Self = Self(*b"WLAP");
    pub const INDEX: Self = Self(*b"WLAI");

    fn seal(self, cluster: ClusterId) -> Seal {
        Seal { magic: self.0, level: ASSET_TABLE.level(), cluster }
    }

    pub fn wrap(self, cluster: ClusterId, place: Place, contents: &[u8]) -> Bytes {
        let object = self.seal(cluster).wrap(|out| {
            (place, contents.len() as u64).put(out);
            out.put_raw(&lz4_flex::block::compress(contents));
        });
        object.into()
    }

    /// The contents, or what is wrong with the object.
    pub fn open(self, cluster: ClusterId, place: Place, object: &[u8]) -> Result<Vec<u8>, String> {
        let mut body = Reader::new(self.seal(cluster).open(object).map_err(|it| it.to_string())?.1);
        let (found, size) = <(Place, u32)>::take(&mut body).map_err(|it| it.to_string())?;
        if found != place {
            return Err(format!("it is a copy of {}", found.key()));
        }
        let (block, size) = (body.rest(), size as usize);
        let contents =
            (size <= block.len() * MAX_RATIO).then(|| lz4_flex::block::decompress(block, size).ok());
        contents.flatten().filter(|it| it.len() == size).ok_or_else(|| "it cannot be unpacked".into())
    }
}

/// One line of an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Listed {
    pub first_key: Bytes,
    pub file: AssetFile,
    pub bytes: u64,
}

wire_struct!(Listed { first_key, file, bytes });

/// Its key, and its other cells.
pub(crate) type Row<'a> = (&'a [u8], &'a [u8]);

pub(crate) fn rows_of(page: &[u8]) -> Result<Vec<Row<'_>>, DecodeError> {
    let mut rest = Reader::new(page);
    std::iter::from_fn(|| (!rest.is_empty()).then(|| Row::take(&mut rest))).collect()
}

/// What an object's own checksum says against it.
pub fn fault_in(cluster: ClusterId, place: Place, object: &[u8]) -> Option<String> {
    let kind = if object.starts_with(&Kind::INDEX.0) { Kind::INDEX } else { Kind::PAGE };
    kind.open(cluster, place, object).err()
}

/// The pages of an index, or what is wrong with it.
pub fn pages_listed_in(cluster: ClusterId, index: Place, object: &[u8]) -> Result<Vec<Place>, String> {
    let pages =
        Vec::<Listed>::decode(&Kind::INDEX.open(cluster, index, object)?).map_err(|it| it.to_string())?;
    Ok(pages.iter().map(|page| Place { file: page.file, ..index }).collect())
}
