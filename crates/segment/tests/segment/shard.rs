//! The least of a shard: a list of segments and some memtables, all in memory.

use std::sync::Arc;

use windlass_base::{ClusterId, Env, Epoch, Host, Job, RollupId, SeededHost, Sequence};
use windlass_batch::{Places, Rows};
use windlass_scan::{Frame, Merger, Scan};
use windlass_segment::{
    Effort, Engine, Erase, Erasures, Keep, Memtable, Plan, RollupRules, Segment, SegmentError, Snapshot,
    WriteOrder, plan_compaction,
};

pub const CLUSTER: ClusterId = ClusterId(7);

/// Claims so many compute threads, which decides how scans are cut.
struct Threads(SeededHost, usize);

impl Host for Threads {
    fn wall_nanos(&self) -> i64 {
        self.0.wall_nanos()
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn spawn(&self, task: std::pin::Pin<Box<dyn Future<Output = ()> + Send>>) {
        self.0.spawn(task);
    }

    fn compute(&self, job: Job) {
        job();
    }

    fn parallelism(&self) -> usize {
        self.1
    }
}

pub struct Shard {
    pub engine: Engine,
    pub segments: Vec<Segment>,
    pub memtables: [Memtable; 2],
    pub places: Places,
    pub keep: Keep,
    /// Also serves as the catalog sequence.
    pub slot: u64,
}

/// A rollup that has every row, and none of them sealed.
pub fn open_rollup(id: RollupId, width: i64) -> RollupRules {
    let open = i64::MIN;
    RollupRules {
        id,
        since: Sequence(0),
        width,
        counts_from: open,
        follows_from: open,
        kept_from: open,
        has_remainders: true,
        seams: Vec::new(),
    }
}

impl Shard {
    pub fn new(seed: u64) -> Self {
        let host = Threads(SeededHost::new(seed), [1, 3, 8][seed as usize % 3]);
        Self::on(Engine::new(Env::new(Arc::new(host)), CLUSTER, 1 << 20))
    }

    pub fn on(engine: Engine) -> Self {
        Self {
            engine,
            segments: Vec::new(),
            memtables: Default::default(),
            places: Places::ALL,
            keep: Arc::new(|_| Some(windlass_batch::Places::ALL)),
            slot: 0,
        }
    }

    pub fn erase_in_every_table(&mut self, erasures: Erasures) {
        let of_table = Arc::new(move |_| erasures.clone());
        self.engine = self.engine.erasing(Erase { sequence: Sequence(self.slot), of_table });
    }

    pub fn next_order(&mut self) -> WriteOrder {
        self.slot += 1;
        WriteOrder { epoch: Epoch(self.slot / 6), slot: self.slot % 6 / 2, position: self.slot as u32 % 2 }
    }

    pub fn write(&mut self, rows: Rows) {
        let order = WriteOrder { epoch: Epoch(0), slot: self.slot, position: 0 };
        self.slot += 1;
        self.memtables[0].append(order, Sequence(self.slot), &rows);
    }

    pub fn snapshots(&self) -> Vec<Snapshot> {
        self.memtables.iter().map(Memtable::snapshot).collect()
    }

    pub async fn flush(&mut self) {
        let mut flush = self.engine.flush(self.snapshots(), self.keep.clone());
        while let Some(built) = flush.next().await {
            self.segments.push(built.into());
        }
        self.memtables = Default::default();
    }

    pub fn plan(&self, effort: Effort) -> Option<Plan> {
        plan_compaction(&self.segments.iter().map(|segment| &segment.summary).collect::<Vec<_>>(), effort)
    }

    /// One merge only: with shrunken sizes, the planner cannot foresee which merges part late rows.
    pub async fn compact(&mut self, effort: Effort) {
        if let Some(plan) = self.plan(effort) {
            self.merge(&plan).await.unwrap();
        }
    }

    pub async fn merge(&mut self, plan: &Plan) -> Result<(), SegmentError> {
        let inputs = plan.inputs.iter().map(|&position| self.segments[position].clone()).collect();
        let (mut compaction, mut outputs) = (self.engine.compact(inputs, self.keep.clone()), Vec::new());
        while let Some(built) = compaction.next().await? {
            outputs.push(Segment::from(built));
        }
        outputs.sort_by_key(|segment| segment.summary.id);
        for (position, segment) in std::mem::take(&mut self.segments).into_iter().enumerate() {
            if position == plan.anchor {
                self.segments.append(&mut outputs);
            } else if !plan.inputs.contains(&position) {
                self.segments.push(segment);
            }
        }
        Ok(())
    }

    pub async fn scan(&self, scan: &Scan) -> Result<Frame, SegmentError> {
        self.scan_at(scan, self.snapshots()).await
    }

    pub async fn scan_at(&self, scan: &Scan, memtables: Vec<Snapshot>) -> Result<Frame, SegmentError> {
        let mut execution =
            self.engine.scan(scan.clone(), self.places.clone(), self.segments.clone(), memtables);
        let (mut merger, mut finished) = (Merger::new(&scan.output), false);
        while let Some(frame) = execution.next().await? {
            assert!(!finished && !frame.is_empty());
            merger.push(&frame).unwrap();
            finished = execution.is_finished();
        }
        assert!(execution.is_finished());
        Ok(merger.finish())
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.summary.bytes).sum()
    }
}
