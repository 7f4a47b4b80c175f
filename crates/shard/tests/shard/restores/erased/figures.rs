//! Restores, undeletes, rollups and final erasures at once, against a reference that keeps every reading.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::TryStreamExt;
use windlass_base::{ColumnKind, RollupId};
use windlass_batch::{Cause, Places, RowsBuilder, Value, Verdict};
use windlass_catalog::records::SEAM;
use windlass_catalog::{Database, Manifested, Rollup, RollupChange, RollupTerms, SUPPORTED_LEVEL, Scope};
use windlass_scan::{Aggregate, Column, Datum, Function, Merger, Output, Scan, TimeBucket};
use windlass_segment::{Built, Engine};

use super::*;

const DEVICES: u64 = 4;
/// Readings lie on a grid of this step, within so many steps.
const STEP: i64 = 5 * SECOND;
const STEPS: u64 = 120;
/// Neither is a multiple of the other.
const WIDTHS: [u64; 2] = [100, 70];
const READING: ColumnId = ColumnId(1);
/// It has the reading's negative, until it is dropped for good.
const SECRET: ColumnId = ColumnId(2);

/// By device and bucket: the count of rows, and the sums of both fields.
type Figures = BTreeMap<(u32, i64), [i64; 3]>;

/// What a table has had at some moment.
#[derive(Clone)]
struct Held {
    /// Also those that only rollups still count.
    readings: Rows,
    /// Raw rows are shown from this time on.
    shown_from: i64,
    rollups: Vec<RollupId>,
}

struct World {
    cluster: Cluster,
    nodes: [Node; 2],
    dice: Env,
    label: String,
    table: Table,
    first: i64,
    period: Option<i64>,
    has_secret: bool,
    now: Held,
    moments: Vec<(i64, Held)>,
    /// What each deletion took that can be taken back.
    taken: Vec<Rows>,
    /// Every value that was ever written, with its device and time.
    written: Vec<Point>,
    /// Those that must leave the store, and the time before which all raw rows must.
    erased: BTreeSet<i64>,
    erased_before: i64,
}

impl World {
    async fn new(seed: u64) -> Self {
        // At level 94 a final retention keeps what release 0.8.1 did, and the story fails.
        let level =
            std::env::var("WINDLASS_TEST_LEVEL").map_or(SUPPORTED_LEVEL, |it| Level(it.parse().unwrap()));
        Self::at_level(level, seed).await
    }

    async fn at_level(level: Level, seed: u64) -> Self {
        let binding = [Binding::default(), Binding { settled_bytes: 1, segments: 2, volumes: 2 }];
        let undo_window = Duration::from_secs(24 * WINDOW);
        let config = Config { binding: binding[seed as usize % 2], undo_window, ..config() };
        let (cluster, nodes, table) = scene_in(Cluster::at(level, config).await).await;
        let columns = vec![("secret".into(), ColumnKind::Integer)];
        cluster.commit(Change::EnsureTable { database: "db".into(), table: "t".into(), columns }).await;
        let first = (cluster.env.wall_nanos() / STEP - 20_000) * STEP;
        Self {
            cluster,
            nodes,
            dice: Env::seeded(seed),
            label: String::new(),
            table,
            first,
            period: None,
            has_secret: true,
            now: Held { readings: Rows::new(), shown_from: i64::MIN, rollups: Vec::new() },
            moments: Vec::new(),
            taken: Vec::new(),
            written: Vec::new(),
            erased: BTreeSet::new(),
            erased_before: i64::MIN,
        }
    }

    fn pick(&self, bound: u64) -> i64 {
        (self.dice.random() % bound) as i64
    }

    fn time(&self) -> i64 {
        self.first + self.pick(STEPS) * STEP
    }

    /// In seconds from the first reading.
    fn at(&self, time: i64) -> i64 {
        time.saturating_sub(self.first) / SECOND
    }

    fn database(&self, table: Table) -> std::sync::Arc<Database> {
        self.cluster.client.log.current().database(table.database).unwrap().clone()
    }

    /// The present, and every moment.
    fn states(&mut self) -> impl Iterator<Item = &mut Held> {
        self.moments.iter_mut().map(|it| &mut it.1).chain([&mut self.now])
    }

    fn expire(&mut self, now: i64) {
        self.now.shown_from = self.now.shown_from.max(self.period.map_or(i64::MIN, |it| now - it * SECOND));
    }

    async fn add_rollup(&mut self) {
        let (count, now) = (self.now.rollups.len(), self.cluster.env.wall_nanos());
        let (name, every) = (format!("r{count}").into(), Duration::from_secs(WIDTHS[count]));
        let terms =
            RollupTerms { name, every, tables: vec![self.table.id; self.pick(2) as usize], retention: None };
        self.cluster.commit(RollupChange::Create { terms, now }.of(&self.database(self.table))).await;
        self.now.rollups.push(self.database(self.table).rollups()[count].id);
    }

    /// Writes new values at some of the times that take lines and are not about to expire.
    async fn write(&mut self, table: Table, from: i64) -> Rows {
        let from = from.max(self.database(table).takes_lines_from(Some(table.id)));
        let point = |_| ((self.pick(DEVICES) as u32, self.time()), (1 << 45) + self.pick(1 << 45));
        let points = Rows::from_iter((0..1 + self.pick(60)).map(point).filter(|it| it.0.1 >= from));
        for shard in self.cluster.shards(table) {
            let mut rows = RowsBuilder::default();
            for (&(device, time), &reading) in &points {
                let key = SeriesKey::encode([(ColumnId(0), device.to_string().as_str())]);
                let fields = [(READING, Value::Integer(reading)), (SECRET, Value::Integer(-reading))];
                if shard.range.holds(shard.order.position(table.id, &key)) {
                    rows.push(
                        table.id,
                        &key,
                        time,
                        fields.into_iter().take(1 + usize::from(self.has_secret)),
                    );
                }
            }
            let rows = rows.finish();
            while !rows.is_empty() {
                let mut batch = self.cluster.batch(table, &shard, &[]);
                batch.rows = rows.clone();
                match self.cluster.send(&batch).await.unwrap() {
                    Verdict::Refused(Cause::Moved) => pass(1).await,
                    Verdict::Saved => break,
                    verdict => panic!("{}: {verdict:?}", self.label),
                }
            }
        }
        points
    }

    /// It reaches over whole buckets of both rollups, or cuts some.
    fn filter(&self) -> RowFilter {
        let (first, device) = (self.time(), self.pick(DEVICES + 1));
        let (first, last) = match self.pick(3) {
            0 => (i64::MIN, i64::MAX),
            _ => (first, first + self.pick(STEPS / 3) * STEP),
        };
        RowFilter {
            first,
            last,
            tags: Vec::from_iter((device < DEVICES as i64).then(|| (ColumnId(0), device.to_string()))),
        }
    }

    /// Returns whether it was granted. Only a closed bucket may refuse it.
    async fn send_delete(
        &self,
        Table { database, id: table }: Table,
        rows: &RowFilter,
        is_final: bool,
    ) -> bool {
        let delete = Change::DeleteRows { database, table, rows: rows.clone(), nonce: self.dice.random() };
        let changes = Vec::from_iter([delete].into_iter().chain(is_final.then(|| Hint::Final.on(database))));
        let refusal = self.cluster.client.log.commit(changes).await.err().map(|it| it.to_string());
        assert!(refusal.as_ref().is_none_or(|it| it.contains("raw rows have expired")), "{refusal:?}");
        println!(
            "  {} to {} of {:?}, final: {is_final}, {refusal:?}",
            self.at(rows.first),
            self.at(rows.last),
            rows.tags
        );
        refusal.is_none()
    }

    async fn delete(&mut self, is_final: bool) {
        let rows = self.filter();
        if !self.send_delete(self.table, &rows, is_final).await {
        } else if is_final {
            self.erase(&rows);
        } else {
            self.taken.push(self.now.readings.extract_if(.., |&at, _| names(&rows, at)).collect());
        }
    }

    fn erase(&mut self, rows: &RowFilter) {
        self.states().for_each(|it| it.readings.retain(|&at, _| !names(rows, at)));
        self.taken.iter_mut().for_each(|it| it.retain(|&at, _| !names(rows, at)));
        let gone = self.written.iter().filter(|it| names(rows, (it.0, it.1)));
        self.erased.extend(gone.flat_map(|it| [it.2, -it.2]));
    }

    async fn undelete(&mut self) {
        let Some(mut taken) = self.taken.pop() else { return };
        println!("  undelete");
        let (Table { database, id }, client) = (self.table, &self.cluster.client);
        let schema = client.log.table_by_id(database, id).await.unwrap().unwrap();
        let graft = client.shards.past().prepare_undelete(&schema).await.unwrap();
        self.cluster.commit(PastChange::Graft { database, graft: graft.clone() }.into()).await;
        client.shards.past().finish_grafts(database).await.unwrap();
        let found = self.database(self.table);
        assert_eq!((found.shortfall_of(&graft), found.failure_of(&graft)), (None, None), "{}", self.label);
        taken.append(&mut self.now.readings);
        self.now.readings = taken;
    }

    /// Erases the raw rows before some time among the readings, and then lets the others expire or keeps them.
    async fn retain_for_good(&mut self) {
        let now = self.cluster.env.wall_nanos();
        let period = (now - self.time() - STEP / 2) / SECOND;
        if self.period.is_some_and(|it| it <= period) {
            return;
        }
        self.cluster.commit(retain(self.table, Some(period as u64), now)).await;
        let before = now - period * SECOND;
        println!("  erased before {}", self.at(before));
        self.states().for_each(|it| it.shown_from = it.shown_from.max(before));
        (self.period, self.erased_before) = (Some(period), self.erased_before.max(before));
        if self.pick(2) == 0 {
            self.lengthen().await;
        }
    }

    async fn lengthen(&mut self) {
        let now = self.cluster.env.wall_nanos();
        self.expire(now);
        self.cluster.commit(retain(self.table, None, now)).await;
        self.period = None;
    }

    /// Restores a moment, and then writes to the copy, so that its rollups have to follow.
    async fn restore(&mut self, moment: usize) {
        let ((at, mut held), shards) = (self.moments[moment].clone(), &self.cluster.client.shards);
        let only = Some("t").filter(|_| self.pick(2) == 0);
        let Prepared { database, graft, lacking, .. } =
            shards.past().prepare_restore("db", only, at, "copy").await.unwrap();
        assert_eq!(lacking, BTreeSet::new(), "{}, moment {moment}", self.label);
        self.cluster.commit(PastChange::Graft { database, graft }.into()).await;
        shards.past().finish_grafts(database).await.unwrap();
        let copy =
            Table { database, id: self.cluster.client.log.table(database, "t").await.unwrap().unwrap().id };
        self.check(copy, &held, &format!("the copy of moment {moment}")).await;
        held.readings.extend(self.write(copy, held.shown_from).await);
        pass([0, 300][self.pick(2) as usize]).await;
        self.check(copy, &held, &format!("the changed copy of moment {moment}")).await;
        self.cluster.commit(Change::DropDatabase { database }).await;
    }

    async fn check(&self, table: Table, held: &Held, what: &str) {
        // A row may expire while it is being read.
        let is_sure = |it: &Point| it.1.abs_diff(held.shown_from) > SECOND as u64 / 4;
        let shown = listed(&held.readings).into_iter().filter(|it| it.1 >= held.shown_from);
        let found = self.cluster.read(table).await.into_iter().filter(is_sure);
        assert_eq!(Vec::from_iter(found), Vec::from_iter(shown.filter(is_sure)), "{}: {what}", self.label);
        for &id in &held.rollups {
            self.check_rollup(table, self.database(table).rollup(id).unwrap(), &held.readings, what).await;
        }
    }

    async fn check_rollup(&self, table: Table, rollup: &Rollup, readings: &Rows, what: &str) {
        let mut expected = Figures::new();
        for (&(device, time), reading) in readings {
            let [rows, sum, secret] = expected.entry((device, rollup.bucket_start(time))).or_default();
            (*rows, *sum, *secret) =
                (*rows + 1, *sum + reading, *secret - reading * i64::from(self.has_secret));
        }
        let found = self.figures(table, rollup).await;
        let places = BTreeSet::from_iter(found.keys().chain(expected.keys()));
        let wrong = places.into_iter().filter(|at| found.get(at) != expected.get(at));
        let wrong = Vec::from_iter(wrong.map(|at| (at.0, self.at(at.1), found.get(at), expected.get(at))));
        let in_doubt =
            |it: &&Point| wrong.iter().any(|at| (at.0, at.1) == (it.0, self.at(rollup.bucket_start(it.1))));
        let rows =
            Vec::from_iter(listed(readings).iter().filter(in_doubt).map(|it| (it.0, self.at(it.1), it.2)));
        assert_eq!(
            wrong,
            [],
            "{}: {} of {what}, whose rows there are {rows:?}",
            self.label,
            rollup.terms.name
        );
    }

    async fn figures(&self, table: Table, rollup: &Rollup) -> Figures {
        let sum = |id| Aggregate::Of(Function::Sum, Column { id, kind: ColumnKind::Integer });
        let output = Output::Aggregate {
            group_by: vec![ColumnId(0)],
            bucket: Some(TimeBucket { width: rollup.width(), origin: 0 }),
            aggregates: vec![Aggregate::CountRows, sum(READING), sum(SECRET)],
        };
        let mut merger = Merger::new(&output);
        let scan = Scan { output, rollup: Some(rollup.id), ..Scan::rows(table.id, Vec::new()) };
        let query = self.cluster.reader().begin().await.unwrap();
        let mut frames = query.scan(table.database, scan).await.unwrap();
        while let Some(frame) = frames.try_next().await.unwrap() {
            merger.push(&frame).unwrap();
        }
        let frame = merger.finish();
        let row = |row: usize| {
            let Datum::Text(device) = frame.vectors[0].get(row) else { panic!("a group lacks its device") };
            ((device.parse().unwrap(), frame.time[row]), [1, 2, 3].map(|it| word(frame.vectors[it].get(row))))
        };
        (0..frame.len()).map(row).collect()
    }

    /// Drops the database, deletes for good from one that takes its name, and brings the first back.
    async fn erase_as_a_namesake(&mut self) {
        let (scope, rows) = (Scope::Database(self.table.database), self.filter());
        self.cluster.commit(Change::Hide { scope, until: i64::MAX, keep_tokens: true }).await;
        assert!(self.send_delete(self.cluster.add_table("db", "t").await, &rows, true).await);
        self.cluster.commit(Change::Unhide { scope, name: "back".into() }).await;
        self.erase(&rows);
        for rollup in self.database(self.table).rollups() {
            // A final bucket cannot be divided, so its series loses all of it.
            let is_void = |(device, time): (u32, i64)| {
                let Range { start, end } = rollup.span(self.table.id, time);
                let nearest = rows.first.clamp(start, end - 1);
                start < rollup.follows_from(self.table.id) && names(&rows, (device, nearest))
            };
            let mut readings = self.now.readings.clone();
            readings.retain(|&at, _| !is_void(at));
            self.check_rollup(self.table, rollup, &readings, "the namesake").await;
        }
    }

    /// Reads every segment and reel, whoever lists it.
    async fn check_store(&self) {
        let (cluster, mut raw, mut figures) =
            (self.cluster.client.log.current().cluster(), Vec::new(), Vec::new());
        // The raw fields, and of the figures of each its only, first, last, least and greatest value.
        let states =
            [READING, SECRET].into_iter().flat_map(|it| [1, 3, 4, 5, 6].map(|state| 16 * (it.0 + 1) + state));
        let columns = [READING, SECRET].into_iter().chain(states.map(ColumnId));
        let columns = Vec::from_iter(columns.map(|id| Column { id, kind: ColumnKind::Integer }));
        for key in self.cluster.segment_keys().await {
            let bytes = self.cluster.store.get(&key, None).await.unwrap().body;
            let summary = inspect(&bytes, cluster, FileId::parse(&key).unwrap().segment).unwrap();
            if summary.is_volume() {
                continue;
            }
            let (scan, segment) =
                (Scan::rows(*summary.tables.end(), columns.clone()), Built { bytes, summary });
            let engine = Engine::new(self.cluster.env.clone(), cluster, 1 << 20);
            let mut frames = engine.scan(scan, Places::ALL, vec![segment.into()], Vec::new());
            while let Some(frame) = frames.next().await.unwrap() {
                for (column, vector) in frame.vectors.iter().enumerate() {
                    let values =
                        (0..frame.len()).map(|row| (key.clone(), frame.time[row], word(vector.get(row))));
                    if column < 2 { &mut raw } else { &mut figures }
                        .extend(values.filter(|it| it.2.abs() >= 1 << 45));
                }
            }
        }
        let bucket = &Bucket::new(&self.cluster.env, self.cluster.store.clone());
        for key in self.cluster.keys("past/").await {
            let Some((database, Kept::Reel(id))) = Kept::parse(&key) else { continue };
            for piece in (Past { bucket, cluster }).reel(database, id).await.unwrap().unwrap().pieces {
                let mut cursor = piece.rows.cursor();
                while let Some((row, _)) = cursor.next_row() {
                    let values = row
                        .fields()
                        .filter_map(|it| if let Value::Integer(it) = it.1 { Some(it) } else { None });
                    raw.extend(values.map(|it| (key.clone(), row.time(), it)));
                }
            }
        }
        let kept = Vec::from_iter(raw.iter().chain(&figures).map(|it| it.2));
        assert!(self.now.readings.is_empty() || !kept.is_empty(), "{}: nothing was found", self.label);
        let is_erased = |it: &&(_, _, i64)| self.erased.contains(&it.2) || it.2 < 0 && !self.has_secret;
        let too_old = raw.iter().filter(|it| it.1 < self.erased_before);
        let left =
            BTreeSet::from_iter(raw.iter().chain(&figures).filter(is_erased).chain(too_old).map(|it| &it.0));
        assert_eq!(left, BTreeSet::new(), "{}", self.label);
    }

    async fn step(&mut self, is_late: bool) {
        self.expire(self.cluster.env.wall_nanos());
        let action = self.pick(22);
        let sealed = Vec::from_iter(
            self.database(self.table).rollups().iter().map(|it| self.at(it.follows_from(self.table.id))),
        );
        println!("{action} at entry {}, sealed to {sealed:?}", self.cluster.client.log.current().sequence());
        match action {
            0..5 => {
                let points = self.write(self.table, self.now.shown_from.saturating_add(20 * SECOND)).await;
                self.written.extend(listed(&points));
                self.now.readings.extend(points);
            }
            5 => self.nodes[self.pick(2) as usize].shards.flush_all().await,
            6 | 7 => pass([10, 70, 400][self.pick(3) as usize]).await,
            8 => {
                self.cluster
                    .commit(Manifested::all_but(&self.cluster.client.log.current(), Vec::new()).change())
                    .await;
                let owners =
                    Vec::from_iter((0..2 + self.pick(2)).map(|_| &self.nodes[self.pick(2) as usize]));
                self.cluster.reshard(self.table, &owners).await;
            }
            9..12 => self.delete(false).await,
            12 => self.delete(true).await,
            13 => self.undelete().await,
            14 | 15 if is_late => self.retain_for_good().await,
            14 if self.now.rollups.len() < WIDTHS.len() && self.erased_before == i64::MIN => {
                self.add_rollup().await
            }
            16 if !self.moments.is_empty() => {
                self.restore(self.pick(self.moments.len() as u64) as usize).await
            }
            17 if is_late && self.has_secret && self.pick(2) == 0 => {
                let Table { database, id: table } = self.table;
                self.cluster.commit(Change::DropField { database, table, column: SECRET }).await;
                self.has_secret = false;
            }
            _ => {
                let at = self.cluster.moment().await;
                self.expire(at);
                self.moments.push((at, self.now.clone()));
            }
        }
        self.expire(self.cluster.env.wall_nanos());
        self.check(self.table, &self.now, "the table").await;
    }
}

fn names(rows: &RowFilter, (device, time): (u32, i64)) -> bool {
    (rows.first..=rows.last).contains(&time) && rows.tags.iter().all(|it| it.1 == device.to_string())
}

fn word(datum: Datum<'_>) -> i64 {
    if let Datum::Word(word) = datum { word as i64 } else { 0 }
}

async fn story(seed: u64) {
    let mut world = World::new(seed).await;
    world.label = format!("seed {seed}");
    world.add_rollup().await;
    for step in 0..50 {
        Box::pin(world.step(step >= 20)).await;
    }
    world.retain_for_good().await;
    world.lengthen().await;
    pass([0, 600][world.pick(2) as usize]).await;
    // The rest of the last bucket still takes lines and deletions, in the present and in every copy.
    for _ in 0..10 {
        Box::pin(world.step(false)).await;
    }
    pass(600).await;
    for moment in 0..world.moments.len() {
        Box::pin(world.restore(moment)).await;
    }
    while !world.taken.is_empty() {
        world.undelete().await;
        world.check(world.table, &world.now, "an undelete").await;
    }
    pass(400).await;
    if seed % 3 == 2 {
        Box::pin(world.lower_past_the_seams()).await;
    }
    world.erase_as_a_namesake().await;
    pass(900).await;
    world.check_store().await;
    world.cluster.env.cancel();
}

#[tokio::test(start_paused = true)]
async fn every_figure_outlasts_the_final_erasures_that_do_not_name_it_and_no_erased_value_does() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("WINDLASS_TEST_FIRST_SEED", 0);
    for seed in first..first + number("WINDLASS_TEST_SEEDS", 15) {
        Box::pin(story(seed)).await;
    }
}

impl World {
    /// Erases the raw rows up to the middle of a bucket, and lets all of that bucket be handed over.
    async fn erase_into_a_bucket(&mut self) {
        let (now, width) = (self.cluster.env.wall_nanos(), WIDTHS[0] as i64 * SECOND);
        let period = (now - (self.first / width + 3) * width - width / 2 - STEP / 2) / SECOND;
        self.cluster.commit(retain(self.table, Some(period as u64), now)).await;
        self.states().for_each(|it| it.shown_from = now - period * SECOND);
        self.period = Some(period);
        pass(100).await;
        self.lengthen().await;
        pass(400).await;
    }

    /// Lets the divided buckets expire, which the lowering waits for, and takes it as far as the seams' end.
    async fn lower_past_the_seams(&mut self) {
        let (log, to) = (self.cluster.client.log.clone(), Level(94));
        if !log.current().obstacles(to).is_empty() {
            let now = self.cluster.env.wall_nanos();
            self.period = Some((now - self.erased_before) / SECOND + 1);
            self.cluster.commit(retain(self.table, self.period.map(|it| it as u64), now)).await;
            pass(300).await;
        }
        assert_eq!(log.current().obstacles(to), [""; 0], "{}", self.label);
        log.commit(DescentStep::Begin { to }).await.unwrap();
        // A final deletion within such a bucket must leave the record first, at one of the janitor's passes.
        pass(4000).await;
        let is_divided = self.database(self.table).rollups().iter().any(|it| !it.seams().is_empty());
        assert!(!is_divided, "{}: {:?}", self.label, log.current().left_to_undo());
        log.commit(DescentStep::Abandon { since: log.current().descent().unwrap().since }).await.unwrap();
        self.expire(self.cluster.env.wall_nanos());
        self.check(self.table, &self.now, "the table after the lowering").await;
    }

    async fn write_and_wait(&mut self) {
        let points = self.write(self.table, i64::MIN).await;
        self.now.readings.extend(points);
        self.moments.push((self.cluster.moment().await, self.now.clone()));
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_the_figures_that_are_kept_a_restore_says_so_if_its_rollup_lagged_and_only_then() {
    let mut world = World::new(0).await;
    world.add_rollup().await;
    for _ in 0..3 {
        world.write_and_wait().await;
    }
    pass(400).await;
    world.moments.push((world.cluster.moment().await, world.now.clone()));
    for _ in 0..400 {
        world.write_and_wait().await;
    }
    world.erase_into_a_bucket().await;
    pass(400).await;
    let lagging =
        world.cluster.client.shards.past().prepare_restore("db", None, world.moments[2].0, "lagging").await;
    assert_eq!(lagging.unwrap().lacking, ["r0".into()].into());
    for moment in [3, 403] {
        world.restore(moment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lowering_names_a_copy_with_a_final_bucket_and_gives_up_the_settled_past_but_no_undelete() {
    // With a seam, no bucket is final before its time.
    let mut world = World::at_level(Level(SEAM.level().0 - 1), 0).await;
    world.add_rollup().await;
    for _ in 0..10 {
        world.write_and_wait().await;
    }
    let all = RowFilter { first: i64::MIN, last: i64::MAX, tags: Vec::new() };
    assert!(world.send_delete(world.table, &all, false).await);
    world.taken.push(std::mem::take(&mut world.now.readings));
    world.erase_into_a_bucket().await;
    let (at, log) = (world.moments[9].0, world.cluster.client.log.clone());
    let (copy, to) = (world.cluster.restore("db", None, at, "copy").await, Level(94));
    let obstacles = log.current().obstacles(to);
    assert!(matches!(&obstacles[..], [it] if it.contains("'copy'") && it.contains("'r0'")), "{obstacles:?}");
    // The rest of that bucket takes no line and no deletion of a part.
    let first = world.moments[9].1.shown_from;
    assert!(first < world.database(copy).takes_lines_from(Some(copy.id)));
    assert!(!world.send_delete(copy, &RowFilter { first, last: i64::MAX, tags: Vec::new() }, false).await);
    world.cluster.commit(Change::DropDatabase { database: copy.database }).await;

    log.commit(DescentStep::Begin { to }).await.unwrap();
    let is_left = || log.current().left_to_undo().iter().any(|it| it.what.contains("final retention"));
    pass(600).await;
    assert!(is_left());
    world.undelete().await;
    pass(60).await;
    assert!(!is_left());
    world.check(world.table, &world.now, "the table").await;
    assert!(matches!(world.cluster.begin_restore("db", None, at, "old").await, Err(Unrestored::TooEarly(_))));
}

#[tokio::test(start_paused = true)]
async fn a_lowering_names_each_database_whose_divided_bucket_can_still_change() {
    let mut world = World::new(0).await;
    world.add_rollup().await;
    for _ in 0..10 {
        world.write_and_wait().await;
    }
    let (now, width) = (world.cluster.env.wall_nanos(), WIDTHS[0] as i64 * SECOND);
    let period = (now - (world.first / width + 3) * width - 2 * STEP - STEP / 2) / SECOND;
    world.cluster.commit(retain(world.table, Some(period as u64), now)).await;
    world.lengthen().await;
    pass(600).await;
    let copy = world.cluster.restore("db", None, world.moments[9].0, "copy").await;
    let obstacles = world.cluster.client.log.current().obstacles(Level(94));
    assert!(matches!(&obstacles[..], [a, b] if a.contains("'db'") && b.contains("'copy'")), "{obstacles:?}");
    for table in [world.table, copy] {
        let (database, erased) = (world.database(table), now - period * SECOND);
        assert!(database.takes_lines_from(Some(table.id)) < erased + STEP / 2);
        let from = |first| RowFilter { first, last: i64::MAX, tags: Vec::new() };
        assert!(!world.send_delete(table, &from(erased - STEP), false).await);
        assert!(world.send_delete(table, &from(erased + STEP), false).await);
    }
}
