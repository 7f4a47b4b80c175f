//! Writing one run from older runs and the tail, a window of parts at a time.

use std::sync::Arc;

use futures::future::try_join_all;
use windlass_base::{DatabaseId, DecodeError, TableId};
use windlass_catalog::checkpoint::{Block, BlockRef, Run, RunId, Sections, encode_blocks};
use windlass_catalog::{Catalog, Part};

use crate::LogError;
use crate::replica::Replica;
use crate::stored::pack_key;

/// About how much of the inputs is in memory at once.
const WINDOW_BYTES: u64 = 4 << 20;
/// A pack is put once it is this large.
const PACK_BYTES: usize = 4 << 20;

/// A run to be written.
pub(crate) struct Merge {
    pub id: RunId,
    /// Neighbours, oldest first.
    pub inputs: Vec<Arc<Run>>,
    /// Whether the inputs go back to entry 1, so that history can be replaced with live state.
    pub from_start: bool,
    /// At least as new as the inputs, and no newer than the root that will list the run.
    pub catalog: Arc<Catalog>,
}

/// The parts from `first` up to but excluding `end`.
#[derive(Clone, Copy)]
struct Window {
    first: Part,
    end: Option<Part>,
}

/// A run as far as it is written.
#[derive(Default)]
struct Output {
    blocks: Vec<BlockRef>,
    pack: Vec<u8>,
    pack_number: u32,
}

impl Merge {
    /// Writes the inputs and then `newest` as one run. `None` if nothing is left of them.
    pub async fn write(self, replica: &Replica, mut newest: Sections) -> Result<Option<Arc<Run>>, LogError> {
        let (this, mut output) = (Arc::new(self), Output::default());
        for window in this.windows() {
            let blocks = this.read(replica, window).await?;
            let later = Sections(window.end.map(|end| newest.0.split_off(&end)).unwrap_or_default());
            let (merge, newest) = (this.clone(), std::mem::replace(&mut newest, later));
            output = replica.env.compute(move || merge.encode(window, &blocks, newest, output)).await?;
            if output.pack.len() >= PACK_BYTES || window.end.is_none() && !output.pack.is_empty() {
                let pack = std::mem::take(&mut output.pack);
                replica.bucket.put(&pack_key(this.id, output.pack_number), pack.into()).await?;
                output.pack_number += 1;
            }
        }
        Ok((!output.blocks.is_empty()).then(|| Arc::new(Run { id: this.id, blocks: output.blocks })))
    }

    /// Cuts all possible parts into windows of about equal input.
    fn windows(&self) -> Vec<Window> {
        let mut blocks: Vec<_> = self.inputs.iter().flat_map(|run| &run.blocks).collect();
        blocks.sort_by_key(|block| block.first);
        let (mut windows, mut first, mut bytes) = (Vec::new(), Part::directory(DatabaseId(0)), 0);
        for block in blocks {
            if bytes >= WINDOW_BYTES && block.first > first {
                windows.push(Window { first, end: Some(block.first) });
                (first, bytes) = (block.first, 0);
            }
            bytes += u64::from(block.raw_bytes);
        }
        windows.push(Window { first, end: None });
        windows
    }

    /// The blocks that overlap a window, oldest run first.
    async fn read(&self, replica: &Replica, window: Window) -> Result<Vec<Block>, LogError> {
        let last = window.end.unwrap_or(Part::table(DatabaseId(u32::MAX), TableId(u32::MAX)));
        let reads: Vec<_> = (self.inputs.iter())
            .map(|run| replica.read_or_repair(run.id, run.blocks_between(window.first, last)))
            .collect();
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    fn encode(
        &self,
        window: Window,
        blocks: &[Block],
        newest: Sections,
        mut output: Output,
    ) -> Result<Output, DecodeError> {
        let mut sections = Sections::default();
        let newest = newest.0.iter().map(|(&part, records)| (part, &records[..]));
        (blocks.iter().flat_map(Block::iter).chain(newest))
            .filter(|&(part, _)| window.first <= part && window.end.is_none_or(|end| part < end))
            .for_each(|(part, records)| sections.append(part, records));
        sections.drop_dead(&self.catalog);
        if self.from_start {
            sections.fold(self.catalog.committed_level())?;
        }
        let cluster = self.catalog.cluster();
        output.blocks.extend(encode_blocks(cluster, &sections, output.pack_number, &mut output.pack));
        Ok(output)
    }
}
