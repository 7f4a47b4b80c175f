//! Random histories of writes, flushes, merges and splits, with every scan checked against the model.

use std::sync::Arc;

use rand::RngExt;
use windlass_base::{ColumnId, Reader, Sequence, TableId};
use windlass_batch::{PlaceBy, Places};
use windlass_scan::{Frame, Scan};
use windlass_segment::{Effort, Erase, Erasures, Plan, SegmentFormat, Sizes, Waste};

use crate::generate::{Generator, TABLES, column};
use crate::model::{Model, in_a_stripe};
use crate::shard::Shard;

const STEPS: usize = 40;
const ERASED_TABLE: TableId = TableId(1);

struct History {
    generator: Generator,
    shard: Shard,
    model: Model,
    /// Of [`ERASED_TABLE`].
    erasures: Erasures,
    /// Flushes take these in turn.
    formats: &'static [SegmentFormat],
}

impl History {
    fn new(seed: u64) -> Self {
        let (mut generator, mut shard) = (Generator::new(seed), Shard::new(seed));
        if generator.rng.random_bool(0.7) {
            let sizes = Sizes {
                segment_bytes: 1 << generator.rng.random_range(9..17),
                slice_cost: 1 << generator.rng.random_range(6..15),
                piece_bytes: 1 << (seed % 8),
            };
            shard.engine = shard.engine.with_sizes(sizes);
        }
        let formats = &[SegmentFormat::FIRST, SegmentFormat::SECOND, SegmentFormat::SECOND];
        Self { generator, shard, model: Model::default(), erasures: Erasures::default(), formats }
    }

    /// Epochs reach the memtables out of order, as when a WAL is replayed beside new writes.
    fn write(&mut self) {
        let mut batches = [(); 2].map(|()| (self.shard.next_order(), self.generator.batch()));
        batches.iter().for_each(|(_, rows)| self.model.write(rows));
        self.forget_what_is_not_kept();
        if batches[0].0.epoch != batches[1].0.epoch {
            batches.reverse();
        }
        for (order, rows) in batches {
            let newer = !self.shard.memtables[1].is_empty() || self.generator.rng.random_bool(0.2);
            self.shard.memtables[usize::from(newer)].append(order, Sequence(self.shard.slot), &rows);
        }
        self.publish_erasures();
    }

    fn forget_what_is_not_kept(&mut self) {
        self.model.rows.retain(|(_, key, _), _| self.shard.places.contains(key));
        self.model.erase(ERASED_TABLE, &self.erasures);
    }

    fn erase(&mut self) {
        self.shard.slot += 1;
        let deletes = self.erasures.deletes.len();
        self.generator.erasure(Sequence(self.shard.slot), &mut self.erasures);
        self.erasures.deletes[deletes..].iter().for_each(|delete| self.model.delete(ERASED_TABLE, delete));
        self.forget_what_is_not_kept();
        self.publish_erasures();
    }

    fn publish_erasures(&mut self) {
        let erasures = self.erasures.clone();
        let of_table =
            Arc::new(move |table| if table == ERASED_TABLE { erasures.clone() } else { Erasures::default() });
        self.shard.engine =
            self.shard.engine.erasing(Erase { sequence: Sequence(self.shard.slot), of_table });
    }

    /// Unlists the segments that are said to be all waste.
    async fn sweep(&mut self) {
        for segment in std::mem::take(&mut self.shard.segments) {
            let waste = self.shard.engine.waste(&segment, &self.shard.keep).await.unwrap();
            self.shard.segments.extend((!waste.all).then_some(segment));
        }
    }

    /// After one merge of everything, exactly the model's points are stored.
    async fn check_that_nothing_else_is_stored(&mut self) {
        self.shard
            .merge(&Plan { inputs: (0..self.shard.segments.len()).collect(), anchor: 0 })
            .await
            .unwrap();
        assert_eq!(
            self.shard.segments.iter().map(|segment| segment.summary.points).sum::<u64>(),
            self.model.points()
        );
        for segment in &self.shard.segments {
            assert_eq!(self.shard.engine.waste(segment, &self.shard.keep).await, Ok(Waste::default()));
        }
    }

    fn split(&mut self) {
        let by = self.shard.places.by();
        let (start, end) = self.shard.places.run(by).into_inner();
        self.keep_only(Places::new(by, start + (end - start) / 8..=end - (end - start) / 8));
    }

    /// New segments are in the order of `places`.
    fn keep_only(&mut self, places: Places) {
        let places = places.and(&self.shard.places).unwrap();
        self.shard.places = places.clone();
        self.shard.keep = Arc::new(move |_| Some(places.clone()));
        self.forget_what_is_not_kept();
    }

    /// Scans and frames cross the wire, as they would between nodes.
    async fn check(&self, scan: &Scan) {
        let mut bytes = Vec::new();
        scan.encode(&mut bytes);
        let frame = self.shard.scan(&Scan::decode(&mut Reader::new(&bytes)).unwrap()).await.unwrap();
        bytes.clear();
        frame.encode(&mut bytes);
        self.model.check(scan, &Frame::decode(&mut Reader::new(&bytes)).unwrap());
        let striped = in_a_stripe(scan, bytes.len());
        self.model.check(&striped, &self.shard.scan(&striped).await.unwrap());
    }

    async fn check_that_a_snapshot_ignores_later_writes(&mut self) {
        let (snapshots, model, scan) = (self.shard.snapshots(), self.model.clone(), self.generator.scan());
        self.write();
        model.check(&scan, &self.shard.scan_at(&scan, snapshots).await.unwrap());
    }

    async fn run(&mut self, erases: bool) {
        for _ in 0..STEPS {
            match self.generator.rng.random_range(0..40) {
                0 => self.split(),
                1 | 2 => self.shard.compact(Effort::Full).await,
                3 | 4 => self.check_that_a_snapshot_ignores_later_writes().await,
                5..10 => self.write(),
                34 | 35 if self.formats.contains(&SegmentFormat::THIRD) => {
                    let tag = [None, Some(0), Some(2), Some(9)][self.generator.rng.random_range(0..4)];
                    self.keep_only(Places::new(PlaceBy(tag.map(ColumnId)), 0..=u64::MAX));
                }
                36..40 if erases => {
                    self.erase();
                    self.sweep().await;
                }
                10..22 => {
                    let format = self.formats[self.shard.slot as usize / 2 % self.formats.len()];
                    self.shard.engine = self.shard.engine.clone().writing(format);
                    self.write();
                    self.shard.flush().await;
                    self.shard.compact(Effort::Routine).await;
                }
                _ => {
                    let scans = [(); 3].map(|()| self.generator.scan());
                    for scan in scans.clone().into_iter().chain(crate::generate::pushed(&scans[0])) {
                        self.check(&scan).await;
                    }
                }
            }
        }
        self.shard.flush().await;
        self.check_that_nothing_else_is_stored().await;
        for table in 0..TABLES {
            self.check(&Scan::rows(TableId(table), (0..16).map(column).collect())).await;
        }
    }
}

#[tokio::test]
async fn every_scan_agrees_with_a_naive_model() {
    for seed in crate::seeds(24) {
        History::new(seed).run(false).await;
    }
}

#[tokio::test]
async fn deletes_drops_and_expiry_agree_with_a_naive_model() {
    for seed in crate::seeds(24) {
        History::new(seed).run(true).await;
    }
}

#[tokio::test]
async fn segments_in_the_order_of_any_places_agree_with_a_naive_model_beside_earlier_ones() {
    const NEW: SegmentFormat = SegmentFormat::THIRD;
    let mut bands = 0;
    for seed in crate::seeds(24) {
        // Every other one has many series.
        let mut history = History::new(if seed % 2 == 0 { seed / 2 } else { seed * 2 + 1 });
        if seed % 4 == 1 {
            let sizes = Sizes {
                segment_bytes: 2048 << (seed % 5),
                slice_cost: 16 << (seed % 3),
                piece_bytes: 1 << (seed % 9),
            };
            history.shard.engine = history.shard.engine.with_sizes(sizes);
        }
        history.formats = if seed % 3 == 0 {
            &[NEW]
        } else {
            &[SegmentFormat::FIRST, NEW, NEW, SegmentFormat::SECOND, NEW]
        };
        history.run(seed % 5 < 3).await;
        bands += history.shard.engine.env().metrics().counter("scan_bands", "").get();
    }
    assert!(bands > 0);
}
