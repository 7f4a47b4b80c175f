//! Edits, scans and sweeps of a bucket in memory, against a map.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use windlass_assets::{
    Cache, Edit, Error, KEPT_FOR, KeyRange, OnConflict, Operation, Place, ROOT, Result, Shelf, Sweeper,
    fault_in, pages_listed_in,
};
use windlass_base::{ClusterId, DatabaseId, Env, Incarnation, SEAL_HEADER_BYTES, Seal};
use windlass_blob::Bucket;
use windlass_catalog::records::ASSET_TABLE;
use windlass_catalog::{
    AssetChange, AssetColumn, AssetFile, AssetSchema, AssetTable, AssetType, Catalog, Change, Draft, Entry,
    NodeInfo, PartState, Verdict,
};

const CLUSTER: ClusterId = ClusterId(5);
const INSERT: Operation = Operation::Insert(OnConflict::Refuse);

type Row = (i64, Option<String>);

struct Site {
    env: Env,
    bucket: Bucket,
    catalog: Catalog,
}

impl Site {
    fn new(seed: u64) -> Self {
        let (env, level) = (Env::seeded(seed), ASSET_TABLE.level());
        let catalog = Catalog::empty(CLUSTER).apply(&Entry::genesis(CLUSTER, level, 0), level).unwrap();
        let mut site = Self { bucket: Bucket::in_memory(&env), env, catalog };
        let node = NodeInfo { name: "node".into(), ..NodeInfo::default() };
        site.commit(Change::Join { node, follows: None, level, joined_at: 0, nonce: 0 });
        site.commit(Change::EnsureDatabase { name: "db".into() });
        let columns = [("note", AssetType::Text { max_chars: None }), ("id", AssetType::Integer)];
        let columns =
            columns.map(|(name, kind)| AssetColumn { name: name.into(), kind, is_required: name == "id" });
        site.change(AssetChange::CreateTable {
            schema: AssetSchema { id: 0xab, columns: columns.into(), key: vec![1] },
        });
        site
    }

    fn commit(&mut self, change: Change) {
        let mut parts = |part| Some(PartState::empty(part));
        let mut draft = Draft::new(&self.catalog, Default::default(), &mut parts);
        let sender = self.catalog.member(Incarnation(1)).map(|member| member.incarnation);
        assert_eq!(draft.admit(sender, &change.into()), Verdict::Granted);
        self.catalog = draft.catalog().clone();
    }

    fn change(&mut self, change: AssetChange) {
        self.commit(change.of(DatabaseId(1), "t"));
    }

    fn table(&self) -> Arc<AssetTable> {
        self.catalog.database(DatabaseId(1)).unwrap().asset_table("t").unwrap().into()
    }

    fn shelf(&self) -> Shelf {
        Shelf::new(self.bucket.clone(), CLUSTER, Cache::new(1 << 20))
    }

    async fn prepare(&self, operation: Operation, rows: &[Row]) -> Result<(u64, Option<AssetFile>)> {
        let disk =
            Box::new(Disk { bytes: Vec::new(), room: (self.catalog.sequence().0 as usize % 4).pow(3) << 20 });
        let mut edit = Edit::begin(&self.env, self.shelf(), self.table(), operation, 400 << 10, disk).await?;
        let notes: ArrayRef = Arc::new(StringArray::from_iter(rows.iter().map(|row| row.1.as_deref())));
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0)));
        edit.push(rows.len(), &[Some(notes), Some(ids)]).await?;
        edit.finish().await
    }

    async fn apply(&mut self, operation: Operation, rows: &[Row]) -> Result<u64> {
        let (count, index) = self.prepare(operation, rows).await?;
        self.change(AssetChange::SetRows { expected: self.table().rows.version, index });
        Ok(count)
    }

    async fn read(&self, table: Arc<AssetTable>, conditions: Vec<Vec<KeyRange>>) -> Result<Vec<Row>> {
        let pages: Vec<RecordBatch> = self.shelf().scan(table, conditions).try_collect().await?;
        let ids = pages.iter().flat_map(|page| page.column(1).as_primitive::<Int64Type>()).flatten();
        let notes = pages.iter().flat_map(|page| page.column(0).as_string::<i32>());
        Ok(ids.zip(notes.map(|note| note.map(String::from))).collect())
    }

    async fn keys(&self) -> Vec<String> {
        self.bucket.list(ROOT, None).await.unwrap().into_iter().map(|listed| listed.key).collect()
    }

    async fn sweep_by(&self, catalog: &Catalog) {
        let mut sweeper = Sweeper::new(self.bucket.clone());
        sweeper.sweep(catalog).await.unwrap();
        tokio::time::sleep(KEPT_FOR).await;
        sweeper.sweep(catalog).await.unwrap();
    }
}

/// What the operation should leave, and its count.
fn expected(
    mut map: BTreeMap<i64, Option<String>>,
    operation: &Operation,
    rows: &[Row],
) -> Option<(BTreeMap<i64, Option<String>>, u64)> {
    let mut updated = BTreeMap::new();
    let mut apply = |(id, note): Row| match (operation, map.contains_key(&id)) {
        (Operation::Insert(OnConflict::Refuse), true) => None,
        (Operation::Insert(OnConflict::Skip), true) | (Operation::Update(_), false) => Some(false),
        (Operation::Delete, _) => Some(map.remove(&id).is_some()),
        _ => {
            map.insert(id, note);
            Some(updated.insert(id, ()).is_none() || matches!(operation, Operation::Insert(_)))
        }
    };
    let count = rows.iter().map(|row| apply(row.clone()).map(u64::from)).sum::<Option<u64>>()?;
    Some((map, count))
}

#[tokio::test(start_paused = true)]
async fn random_edits_equal_a_map_and_sweeps_leave_only_what_is_listed() {
    for seed in 0..4 {
        let (mut site, mut map, mut most_pages) = (Site::new(seed), BTreeMap::new(), 0);
        let env = site.env.clone();
        let pick = |bound: i64| (env.random() % bound as u64) as i64;
        for round in 0..=60 {
            // Edits draw from the same generator, so chance alone may never make a table of many pages.
            let pick_or = |bound, first| if round == 0 { first } else { pick(bound) };
            let conflicts =
                [OnConflict::Refuse, OnConflict::Skip, OnConflict::Set(vec![0])].map(Operation::Insert);
            let operation = [&conflicts[..], &[Operation::Update(vec![0]), Operation::Delete]]
                .concat()
                .remove(pick_or(5, 2) as usize);
            let (first, span) = (pick_or(4000, 0) - 3000, [3, 300, 3000][pick_or(3, 2) as usize]);
            let note =
                |id: i64| (id % 7 != 0).then(|| format!("{round} ").repeat(id.unsigned_abs() as usize % 600));
            let ids = (0..[1, 10, 9000][pick_or(3, 2) as usize]).map(|_| first + pick(span));
            let mut rows: Vec<_> = ids.map(|id| (id, note(id))).collect();
            if let Operation::Update(_) = operation {
                rows.sort_by_key(|row| -row.0);
            }
            let (outcome, wanted) =
                (site.apply(operation.clone(), &rows).await, expected(map.clone(), &operation, &rows));
            assert_eq!(outcome.ok(), wanted.as_ref().map(|it| it.1), "seed {seed}, round {round}");
            map = wanted.map_or(map, |it| it.0);
            site.sweep_by(&site.catalog).await;
            assert!(site.read(site.table(), Vec::new()).await.unwrap().into_iter().eq(map.clone()));

            let [least, greatest] = [first, first + span].map(|id| Int64Array::from(vec![id]));
            let mut some = site
                .read(site.table(), vec![vec![KeyRange::new(Some(&least), Some(&greatest))]])
                .await
                .unwrap();
            some.retain(|row| (first..=first + span).contains(&row.0));
            assert_eq!(some.len(), map.range(first..=first + span).count());
            let pages =
                site.shelf().scan(site.table(), Vec::new()).try_collect::<Vec<_>>().await.unwrap().len();
            let bytes: usize = map.values().map(|note| 10 + note.as_ref().map_or(0, String::len)).sum();
            assert!(pages <= 1 + bytes / (64 << 10), "{pages} pages for {bytes} bytes");
            most_pages = pages.max(most_pages);
        }
        assert!(most_pages > 5);
        site.apply(Operation::Delete, &Vec::from_iter(map)).await.unwrap();
        site.sweep_by(&site.catalog).await;
        assert_eq!(site.keys().await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn one_row_costs_one_page_to_read_or_change_and_none_if_it_is_the_same() {
    let (mut site, rows) = (Site::new(1), Vec::from_iter((0..5000).map(|id| (id, Some("x".repeat(1000))))));
    site.apply(INSERT, &rows).await.unwrap();
    let (before, id) = (site.keys().await.len(), Int64Array::from(vec![2500]));
    site.apply(Operation::Insert(OnConflict::Set(vec![0])), &rows).await.unwrap();
    site.apply(Operation::Update(vec![0]), &[(2500, None)]).await.unwrap();
    assert_eq!(site.keys().await.len(), before + 2);
    let found = site.read(site.table(), vec![vec![KeyRange::new(Some(&id), Some(&id))]]).await.unwrap();
    assert!(found.contains(&(2500, None)) && found.len() < 400);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_spares_readers_and_whatever_may_yet_be_committed() {
    let mut site = Site::new(1);
    let (old_catalogs, rows) = ([Catalog::empty(CLUSTER), site.catalog.clone()], [(1, None), (2, None)]);
    site.apply(INSERT, &rows[..1]).await.unwrap();
    let (read_earlier, (_, index)) = (site.table(), site.prepare(INSERT, &rows[1..]).await.unwrap());
    site.sweep_by(&site.catalog).await;
    site.change(AssetChange::SetRows { expected: read_earlier.rows.version, index });
    for catalog in &old_catalogs {
        site.sweep_by(catalog).await;
    }
    Sweeper::new(site.bucket.clone()).sweep(&site.catalog).await.unwrap();
    assert_eq!(site.read(read_earlier, Vec::new()).await.unwrap(), rows[..1]);
    assert_eq!(site.read(site.table(), Vec::new()).await.unwrap(), rows);

    // Without its index, any page may be needed.
    site.bucket.delete(&Place::of(&site.table(), index.unwrap()).key()).await.unwrap();
    site.sweep_by(&site.catalog).await;
    assert_eq!(site.keys().await.len(), 3);
    assert!(matches!(site.read(site.table(), Vec::new()).await, Err(Error::Damaged { .. })));
    site.change(AssetChange::DropTable { expected: site.table().rows.version });
    site.sweep_by(&site.catalog).await;
    assert_eq!(site.keys().await.len(), 0);
}

#[tokio::test]
async fn objects_keep_their_bytes_and_no_others_make_a_reader_panic() {
    let mut site = Site::new(1);
    site.apply(INSERT, &[(300, Some("é".into())), (-1, None)]).await.unwrap();
    let mut pinned = String::new();
    for key in site.keys().await {
        let (place, object) =
            (Place::parse(&key).unwrap(), site.bucket.get(&key).await.unwrap().unwrap().body);
        pinned += &format!("{key} {}\n", object.escape_ascii());
        assert!(fault_in(CLUSTER, Place { table: 1, ..place }, &object).is_some());
        for (at, byte) in
            (SEAL_HEADER_BYTES..object.len()).flat_map(|at| (1..=255).map(move |byte| (at, byte)))
        {
            let mut changed = object.to_vec();
            changed[at] ^= byte;
            assert!(fault_in(CLUSTER, place, &changed).is_some());
            let seal = Seal::inspect(*object.first_chunk().unwrap(), &object).unwrap().0;
            let sealed = seal.wrap(|out| out.extend(&changed[SEAL_HEADER_BYTES..]));
            _ = pages_listed_in(CLUSTER, place, &sealed);
            site.bucket.put(&key, sealed.into()).await.unwrap();
            _ = site.read(site.table(), Vec::new()).await;
        }
        site.bucket.put(&key, object).await.unwrap();
    }
    assert!(pinned == include_str!("pinned.txt"), "\n{pinned}");
}

/// Holds all of some edits' runs, some of others', and none of a few.
struct Disk {
    bytes: Vec<u8>,
    room: usize,
}

impl windlass_assets::Scratch for Disk {
    fn append(&mut self, bytes: &[u8]) -> Option<u64> {
        let start = Some(self.bytes.len()).filter(|start| start + bytes.len() <= self.room)?;
        self.bytes.extend_from_slice(bytes);
        Some(start as u64)
    }

    fn read(&self, bytes: &mut [u8], start: u64) -> Result<()> {
        bytes.copy_from_slice(&self.bytes[start as usize..][..bytes.len()]);
        Ok(())
    }
}
