//! A receiver with a real catalog, and a streams' writer that answers as a test tells it to.

mod delivery;
mod schema;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use windlass_base::{Env, SeededHost, Sequence};
use windlass_batch::{Cause, Packed, Rows, RowsBuilder, Verdict};
use windlass_blob::Bucket;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Change, Limits};
use windlass_ingest::{Neighbours, Outcome, Precision, Receiver, ReceiverConfig, WriteOptions};
use windlass_log::{Log, LogConfig};
use windlass_peer::{MemoryHub, Service};
use windlass_stream::Streams;
use windlass_stream::message::{Ask, Reply, Request};

const MAX_COLUMNS: usize = 8;
const HOUR: i64 = 3_600_000_000_000;
/// The receiver's own clock is ten hours ahead of this.
const CLUSTER_TIME: i64 = SeededHost::START_NANOS - 10 * HOUR;

/// What the writer does with a batch.
#[derive(Clone, Copy)]
enum Act {
    Answer(Verdict),
    /// As a writer whose puts are stalled.
    RefuseSlowly,
    /// As a writer that takes a second, and then has the catalog's entry of this number.
    Overtaken(Verdict, u64),
    /// The reply is lost.
    Garble,
    Hang,
    /// As a home that refuses the line at this offset of a text.
    Blame(u8),
}

struct Batch {
    id: u64,
    low_water: u64,
    /// Those of all its shards.
    rows: Rows,
}

#[derive(Default)]
struct Writer {
    /// Once this is empty, everything is saved.
    script: VecDeque<Act>,
    received: Vec<Batch>,
}

struct Fixture {
    hub: MemoryHub,
    receiver_env: Env,
    receiver: Receiver,
    /// The coordinator, which is not the receiver's node.
    admin: Log,
    writer: Arc<Mutex<Writer>>,
}

impl Fixture {
    async fn new() -> Self {
        Self::with(ReceiverConfig::default()).await
    }

    async fn with(config: ReceiverConfig) -> Self {
        Self::with_columns(config, MAX_COLUMNS).await
    }

    async fn with_columns(config: ReceiverConfig, columns_per_table: usize) -> Self {
        let limits = Limits { columns_per_table, ..Limits::default() };
        Self::with_log(config, LogConfig { limits, ..LogConfig::default() }).await
    }

    async fn with_log(config: ReceiverConfig, log: LogConfig) -> Self {
        let (env, hub, writer) = (Env::seeded(1), MemoryHub::default(), Arc::<Mutex<Writer>>::default());
        let bucket = Bucket::in_memory(&env);
        let start = async |name| {
            let (network, config) = (hub.network(name), log.clone());
            let log = Log::open(&env, bucket.clone(), network.clone(), config).await.unwrap();
            log.join(name, "", "").await.unwrap();
            (log, network)
        };
        let ((admin, _), (_, writers), (log, network)) =
            (start("admin").await, start("writer").await, start("receiver").await);
        let scripted = writer.clone();
        writers.serve(&env, Service::Stream, Arc::new(move |request| answer(scripted.clone(), request)));
        let receiver_env = env.child();
        let neighbours = Neighbours {
            streams: Streams::start(
                &receiver_env,
                bucket.clone(),
                network,
                log.clone(),
                Default::default(),
                Arc::new(|_, _| Box::pin(async { None })),
            ),
            time: Arc::new(|| Box::pin(async { Ok(CLUSTER_TIME) })),
        };
        let receiver = Receiver::new(&receiver_env, log, neighbours, config);
        Self { hub, receiver_env, receiver, admin, writer }
    }

    async fn write(&self, body: &str) -> Outcome {
        self.write_with(body, true).await
    }

    async fn write_with(&self, body: &str, accept_partial: bool) -> Outcome {
        let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial };
        self.receiver.write("db", Bytes::copy_from_slice(body.as_bytes()), options).await
    }

    fn script(&self, acts: impl IntoIterator<Item = Act>) {
        self.writer.lock().script = acts.into_iter().collect();
    }

    /// The batches that arrived since this was last called.
    fn batches(&self) -> Vec<Batch> {
        std::mem::take(&mut self.writer.lock().received)
    }

    /// The times of the rows in [`Self::batches`].
    fn times(&self) -> Vec<i64> {
        self.batches().iter().flat_map(|batch| batch.rows.iter().map(|row| row.time())).collect()
    }

    async fn columns(&self, table: &str) -> Vec<String> {
        let Some(database) = self.admin.fresh().await.unwrap().database_named("db").cloned() else {
            return vec![];
        };
        let schema = self.admin.table(database.id, table).await.unwrap();
        schema
            .iter()
            .flat_map(|schema| schema.columns())
            .map(|it| format!("{} {}", it.name, it.kind))
            .collect()
    }

    async fn drop_table(&self, table: &str) {
        let database = self.admin.fresh().await.unwrap().database_named("db").unwrap().id;
        let table = self.admin.table(database, table).await.unwrap().unwrap().id;
        self.admin.commit(Change::DropTable { database, table }).await.unwrap();
    }
}

async fn answer(writer: Arc<Mutex<Writer>>, request: Bytes) -> Bytes {
    let append = match Request::decode(&request).unwrap().ask {
        Ask::Append(append) | Ask::Text { append, .. } => append,
        _ => return std::future::pending().await,
    };
    let mut rows = RowsBuilder::default();
    for (_, part) in &append.parts {
        let packed = Packed::decode(request.slice_ref(part)).unwrap();
        let mut cursor = packed.cursor();
        while let Some((row, _)) = cursor.next_row() {
            rows.push_row(row);
        }
    }
    let batch = Batch { id: append.id, low_water: append.low_water, rows: rows.finish() };
    writer.lock().received.push(batch);
    let act = writer.lock().script.pop_front();
    let (seconds, verdict, sequence) = match act.unwrap_or(Act::Answer(Verdict::Saved)) {
        Act::Answer(verdict) => (0, verdict, 0),
        Act::RefuseSlowly => (1, Verdict::Refused(Cause::Store), 0),
        Act::Overtaken(verdict, sequence) => (1, verdict, sequence),
        Act::Garble => return Bytes::new(),
        Act::Hang => return std::future::pending().await,
        Act::Blame(offset) => {
            let (verdict, sequence) = (Verdict::Refused(Cause::Stale).code().into(), Sequence(0));
            let judged = &Reply::Judged { verdict, sequence, settled: 0, congested: false }.encode();
            return Reply::Remarked { remark: &[0, 1, offset, 1, 1, b'x', 0], judged }.encode().into();
        }
    };
    tokio::time::sleep(std::time::Duration::from_secs(seconds)).await;
    let (verdict, sequence) = (verdict.code().into(), Sequence(sequence));
    Reply::Judged { verdict, sequence, settled: 0, congested: false }.encode().into()
}

#[track_caller]
fn refused_numbers(outcome: Outcome) -> Vec<usize> {
    let Outcome::Refused { lines, .. } = outcome else { panic!("{outcome:?}") };
    lines.iter().map(|line| line.number).collect()
}
