//! One part of a query, as it goes to a node that helps. These bytes are sent from the level of `HELP` on.
//!
//! Plans do not cross nodes. The helper is of the asker's release, and plans the same text. It then puts the part's scans
//! and small sides into its own plan, and runs that only if it has become the asker's.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::Schema;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::LogicalPlan;
use futures::TryStreamExt;
use windlass_base::Reader;
use windlass_catalog::{wire_enum, wire_struct};
use windlass_scan::Scan;
use xxhash_rust::xxh3::xxh3_64;

use super::keys::scan_of;
use super::leaf::Leaf;
use super::node::{Terms, restricted};
use super::small::Found;
use crate::assets::AssetSource;
use crate::fetch::Fetch;
use crate::general::once;
use crate::session::Session;
use crate::{Error, Result};

/// The way down a plan, by the position of an input at each step.
pub(super) type Path = Vec<u32>;

/// No input has this position. A path that begins with it and a number leads into the step that is computed once.
const INTO_ONCE: u32 = u32::MAX;

pub(super) fn path_to(once: Option<usize>) -> Path {
    once.map_or_else(Path::new, |number| vec![INTO_ONCE, number as u32])
}

#[derive(Debug, PartialEq)]
pub(crate) struct Errand {
    pub database: String,
    /// The statement as the planner saw it, with its parameters filled in.
    pub text: String,
    pub now: i64,
    pub must_spill: bool,
    /// To the piece that is divided.
    path: Path,
    /// From there to each leaf that the text does not give.
    leaves: Vec<(Path, Given)>,
    fingerprint: u64,
    terms: Terms,
    /// Of the result.
    most_bytes: u64,
}

#[derive(Debug, PartialEq)]
enum Given {
    Scan(Bytes),
    /// A stream of Arrow, as a result is.
    Rows(Bytes),
}

wire_struct!(Errand { database, text, now, must_spill, path, leaves, fingerprint, terms, most_bytes });
wire_enum!(Given { 0 => Scan(scan), 1 => Rows(rows) });

impl Errand {
    /// `part` is the piece at `path`, with only its share of the rows.
    pub(super) fn new(
        text: &str,
        path: &Path,
        part: &LogicalPlan,
        terms: Terms,
        most_bytes: usize,
        session: &Session,
    ) -> Result<Self> {
        let mut leaves = Vec::new();
        list_leaves(part, &mut Path::new(), &mut leaves)?;
        Ok(Self {
            database: session.admitted.request.database.clone(),
            text: text.into(),
            now: session.admitted.constants.now,
            must_spill: session.must_spill.load(Relaxed),
            path: path.clone(),
            leaves,
            fingerprint: fingerprint(part),
            terms,
            most_bytes: most_bytes as u64,
        })
    }

    /// Gives the result of the part. `plan` is what this node has made of the text.
    pub async fn run(&self, plan: &LogicalPlan, session: &Arc<Session>) -> Result<Vec<u8>> {
        let steps = once::all_in(plan)?;
        let (plan, path) = match &self.path[..] {
            &[INTO_ONCE, number, ref rest @ ..] => {
                (&steps.iter().find(|it| it.number == number as usize).ok_or_else(differs)?.plan, rest)
            }
            path => (plan, path),
        };
        let piece = path.iter().try_fold(plan, |plan, &input| plan.inputs().get(input as usize).copied());
        let mut part = piece.ok_or_else(differs)?.clone();
        for (path, given) in &self.leaves {
            part = put(part, path, given)?;
        }
        if fingerprint(&part) != self.fingerprint {
            return Err(differs());
        }
        let (mut batches, mut stream) = (self.terms.run(part, None, session).await?, None);
        while let Some(rows) = batches.try_next().await? {
            let stream = match &mut stream {
                Some(stream) => stream,
                none => none.insert(StreamWriter::try_new(Vec::new(), &rows.schema())?),
            };
            stream.write(&rows)?;
            if stream.get_ref().len() as u64 > self.most_bytes {
                return Err(Error::Unavailable("the result of the part is too large to send".into()));
            }
        }
        Ok(stream.map(StreamWriter::into_inner).transpose()?.unwrap_or_default())
    }
}

fn differs() -> Error {
    Error::Unavailable("this node plans the query otherwise".into())
}

fn list_leaves(plan: &LogicalPlan, path: &mut Path, leaves: &mut Vec<(Path, Given)>) -> Result<()> {
    if let Some(node) = scan_of(plan) {
        let mut scan = Vec::new();
        node.fetch.scan.encode(&mut scan);
        leaves.push((path.clone(), Given::Scan(scan.into())));
    } else if let Some(Leaf::Found(found)) = Leaf::of(plan) {
        leaves.push((path.clone(), Given::Rows(encode_rows(plan.schema().inner(), &found.rows)?)));
    }
    for (position, input) in (0..).zip(plan.inputs()) {
        path.push(position);
        list_leaves(input, path, leaves)?;
        path.pop();
    }
    Ok(())
}

fn put(plan: LogicalPlan, path: &[u32], given: &Given) -> Result<LogicalPlan> {
    match (path, given) {
        ([wanted, further @ ..], _) => {
            let input = LogicalPlan::clone(plan.inputs().get(*wanted as usize).ok_or_else(differs)?);
            let (mut new, mut positions) = (Some(put(input, further, given)?), 0..);
            let swap =
                |old| Ok(Transformed::yes(new.take_if(|_| positions.next() == Some(*wanted)).unwrap_or(old)));
            Ok(plan.map_children(swap)?.data)
        }
        ([], Given::Rows(rows)) => {
            Ok(Leaf::Found(Arc::new(Found { plan, rows: decode_rows(rows.clone())? })).plan())
        }
        ([], Given::Scan(scan)) => {
            let Scan { time, filters, stripe, .. } =
                Scan::decode(&mut Reader::new(scan)).map_err(|_| differs())?;
            Ok(restricted(&plan, &|_, Fetch { scan: own, .. }| {
                (own.time, own.filters, own.stripe) = (time, filters.clone(), stripe)
            })?)
        }
    }
}

/// The same text has another plan once a view, a table's tags, the rows of a table without time or the level have changed.
fn fingerprint(plan: &LogicalPlan) -> u64 {
    let mut all = String::new();
    let mut left = vec![plan];
    while let Some(node) = left.pop() {
        _ = match (node, scan_of(node)) {
            (_, Some(scan)) => write!(all, "{}", scan.fetch.identity()),
            (LogicalPlan::TableScan(scan), _) => {
                write!(all, "{}{:?}", node.display(), AssetSource::of(scan).map(|it| it.version()))
            }
            _ if Leaf::of(node).is_some() => Ok(()),
            _ => write!(all, "{}{}", node.display(), without_addresses(&format!("{:?}", node.expressions()))),
        };
        node.schema()
            .iter()
            .for_each(|(table, it)| _ = write!(all, "{table:?}{}{}", it.name(), it.data_type()));
        left.extend(node.inputs());
    }
    xxh3_64(all.as_bytes())
}

/// A function's details can hold the address of some code, which differs between processes.
fn without_addresses(text: &str) -> String {
    text.split(" 0x").map(|rest| rest.trim_start_matches(|it: char| it.is_ascii_hexdigit())).collect()
}

fn encode_rows(schema: &Schema, rows: &[RecordBatch]) -> Result<Bytes> {
    let mut stream = StreamWriter::try_new(Vec::new(), schema)?;
    rows.iter().try_for_each(|rows| stream.write(rows))?;
    Ok(stream.into_inner()?.into())
}

pub(super) fn decode_rows(stream: Bytes) -> Result<Vec<RecordBatch>> {
    let (mut decoder, mut left, mut rows) = (StreamDecoder::new(), Buffer::from(stream), Vec::new());
    while !left.is_empty() {
        rows.extend(decoder.decode(&mut left)?);
    }
    decoder.finish()?;
    Ok(rows)
}

#[test]
fn an_address_is_no_part_of_a_fingerprint() {
    let call = |run: fn() -> u8| without_addresses(&format!("{:?}", ("sum", run)));
    assert_eq!(call(|| 1), call(|| 2));
}

#[test]
fn an_errand_keeps_its_bytes() {
    use windlass_catalog::wire::Wire;
    let errand = Errand {
        database: "d".into(),
        text: "q".into(),
        now: 1,
        must_spill: false,
        path: vec![0],
        leaves: vec![(vec![], Given::Scan("s".into())), (vec![1], Given::Rows("r".into()))],
        fingerprint: 9,
        terms: Terms { threads: 2, fits: true, most_values: Some(5), gives_states: false },
        most_bytes: 7,
    };
    assert_eq!(
        errand.encode(),
        b"\x01d\x01q\x02\0\x01\0\x02\0\0\x01s\x01\x01\x01\x01r\x09\x02\x01\x01\x05\0\x07"
    );
    assert_eq!(Errand::decode(&errand.encode()), Ok(errand));
}
