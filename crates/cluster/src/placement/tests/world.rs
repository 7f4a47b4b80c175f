//! A real catalog, whose members report what a load would make of them. Each step of the planner takes effect at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{ClusterId, ColumnId, ColumnKind, Env, Epoch, Incarnation, ShardId, TableId};
use windlass_catalog::records::SUPPORTED_LEVEL;
use windlass_catalog::{
    Author, Change, Database, Draft, Entry, HomePlan, Limits, Manifested, Member, NodeInfo, Part, Shard,
    Verdict, WholeCatalog,
};
use windlass_shard::{Profile, RowSample, Samples, TagSample, WATCHED_SHARE};

use crate::ClusterConfig;
use crate::homes::Demand;
use crate::loads::{Load, Loads, Report, Survey};
use crate::placement::{Arrivals, Planner, Policy, Scope, Step};
use crate::strain::Running;
use crate::tags::Schemas;

const CLUSTER: ClusterId = ClusterId(1);
const SECONDS_PER_ROUND: u64 = 5;
const COLD_SECONDS: u64 = 4;
const DEVICES: u32 = 256;
/// The points a second that fill one of a home's first five cores.
const POINTS_PER_CORE: f64 = 2.5e6;
/// The share of a node's work that is on its event loop.
const ON_LOOP: f64 = 0.5;

/// That of one database, which has one table.
#[derive(Clone, Copy)]
pub struct Traffic {
    pub points: f64,
    pub scans: f64,
    pub new_series: f64,
    pub series: f64,
    pub bytes: f64,
    /// Of each point and scan, beside the usual.
    pub cost: f64,
    /// The share of a node that its requests take of each owner, however few of their lines that gets.
    pub requests: f64,
}

impl Default for Traffic {
    fn default() -> Self {
        Self { points: 0.0, scans: 0.0, new_series: 0.0, series: 0.0, bytes: 0.0, cost: 1.0, requests: 0.0 }
    }
}

#[derive(Clone, Default)]
pub struct Node {
    pub slowness: f64,
    /// The share of it that is taken whatever it owns.
    pub other_work: f64,
    /// The share of its time in which its event loop waits for a core.
    pub waits: f64,
    /// The share of its cores' time that its host takes.
    pub stolen: f64,
    /// The thousandths of its verdicts that report a queue.
    pub queued: u64,
    pub is_silent: bool,
    /// Whether it reports as release 0.8.1 does.
    pub is_old: bool,
    /// The points a second that its link carries.
    pub link: f64,
    /// What its slots take while that has room.
    pub slot_millis: u64,
    pub is_choked: bool,
    /// For some seconds, a shard that it has been given costs it this many times more.
    pub coldness: f64,
    fullness: f64,
}

pub struct World {
    pub policy: Policy,
    pub scope: Scope,
    pub nodes: Vec<Node>,
    /// How many shards have been split or put in another order.
    pub cuts: usize,
    /// How many have been moved to even out load.
    pub moves: usize,
    whole: WholeCatalog,
    loads: Loads,
    demand: Demand,
    arrivals: Arrivals,
    /// When each tenure was first seen.
    tenures: BTreeMap<(ShardId, Epoch), u64>,
    /// The same for each table.
    rows: Vec<RowSample>,
    began: Instant,
    second: u64,
}

impl World {
    pub fn new(nodes: usize, cores: f64, databases: usize) -> Self {
        let env = Env::seeded(1);
        let row = |device: u32| {
            let tag = |(column, value)| TagSample { column: ColumnId(column), value, repeats: false };
            let tags = [(0, device % 4), (1, env.random() as u32)].map(tag).into();
            RowSample { table: TableId(0), series: env.random() as u32, tags, next_table: TableId(0) }
        };
        let mut world = Self {
            policy: Policy { config: ClusterConfig::default(), cores, is_store_billed: false },
            scope: Scope::Free,
            nodes: vec![
                Node { slowness: 1.0, link: f64::INFINITY, slot_millis: 30, ..Node::default() };
                nodes
            ],
            cuts: 0,
            moves: 0,
            whole: WholeCatalog::empty(CLUSTER),
            loads: Loads::default(),
            demand: Demand::default(),
            arrivals: Arrivals::default(),
            tenures: BTreeMap::new(),
            rows: (0..DEVICES).map(row).collect(),
            began: Instant::now(),
            second: 0,
        };
        world.whole.apply(&Entry::genesis(CLUSTER, SUPPORTED_LEVEL, 1), SUPPORTED_LEVEL).unwrap();
        (0..nodes).for_each(|number| world.start(number));
        world.choose_homes();
        for number in 0..databases {
            let columns = ["region", "device"].map(|it| (it.into(), ColumnKind::Tag)).into();
            world.commit(vec![Change::EnsureTable {
                database: format!("d{number}"),
                table: "t".into(),
                columns,
            }]);
        }
        world
    }

    pub fn start(&mut self, number: usize) {
        let name = number.to_string();
        let follows = self.whole.catalog.roster().find(|it| it.name == name).map(|it| it.incarnation);
        let node = NodeInfo { url: name.clone(), peer_address: name.clone(), version: "v".into(), name };
        let join = Change::Join { node, follows, level: SUPPORTED_LEVEL, joined_at: 1, nonce: 1 };
        self.commit_as(None, vec![join]);
    }

    fn member(&self, number: usize) -> Incarnation {
        self.whole.catalog.member_named(&number.to_string()).unwrap().incarnation
    }

    pub fn drain(&mut self, number: usize) {
        let member = self.member(number);
        self.commit(vec![Change::Drain { member }]);
        self.commit(Planner::new(&self.whole.catalog, &self.loads).evacuation());
        self.commit(vec![Change::Leave { member }]);
    }

    pub fn evict(&mut self, numbers: &[usize]) {
        self.commit(numbers.iter().map(|&it| Change::Evict { member: self.member(it) }).collect());
        self.commit(Planner::new(&self.whole.catalog, &self.loads).rescue());
    }

    pub fn note_lag(&mut self, number: usize) {
        self.loads.note_lag(self.member(number), self.began + Duration::from_secs(self.second));
    }

    pub fn due_home(&self) -> usize {
        crate::shards_due_home(&self.whole.catalog)
    }

    /// Deals the nodes to three zones, and returns those that would be heirs.
    pub fn heirs(&mut self) -> Vec<usize> {
        for number in 0..self.nodes.len() {
            self.commit(self.whole.catalog.note_zone(&number.to_string(), Some(["a", "b", "c"][number % 3])));
        }
        let plan = crate::heirs::plan(&self.whole.catalog, &self.loads, self.policy.config.heir_above);
        plan.iter().map(|it| it.0.name.parse().unwrap()).collect()
    }

    /// Moves a database's first shard, and its home.
    pub fn give(&mut self, database: usize, number: usize) {
        let (shard, owner) = (self.database(database).shards()[0].clone(), self.member(number));
        self.commit(vec![Change::Assign {
            shard: shard.id,
            expected: shard.epoch,
            owner,
            home: Some(number.to_string()),
        }]);
    }

    /// The owner of each shard.
    pub fn owners(&self) -> Vec<usize> {
        let catalog = &self.whole.catalog;
        catalog.shards().map(|it| catalog.member(it.owner.unwrap()).unwrap().name.parse().unwrap()).collect()
    }

    /// How many shards a node has.
    pub fn owned(&self, number: usize) -> usize {
        self.whole.catalog.shards_of(self.member(number)).count()
    }

    /// Returns how many changes were made meanwhile. The steward looks each second, as if there were always a surge.
    pub fn run(&mut self, seconds: u64, traffic: &[Traffic]) -> usize {
        (0..seconds).map(|_| self.look(traffic)).sum()
    }

    fn look(&mut self, traffic: &[Traffic]) -> usize {
        self.second += 1;
        let (catalog, policy) = (self.whole.catalog.clone(), self.policy);
        let is_round = self.second.is_multiple_of(SECONDS_PER_ROUND);
        let answers =
            catalog.members().map(|it| (it.incarnation, self.report(it, traffic, is_round))).collect();
        let survey = Survey { at: self.began + Duration::from_secs(self.second), is_round, answers };
        self.loads.absorb(&catalog, survey, policy.limit());
        self.demand.take_from(&catalog, &self.loads, is_round);

        let planner = Planner::new(&catalog, &self.loads);
        let schema =
            |(database, table)| (table, self.whole.part(Part::table(database, table)).into_table().unwrap());
        let schemas: Schemas = planner.untagged(policy).into_iter().map(schema).collect();
        let mut count = match planner.next(policy, &schemas, self.scope) {
            Step::Cut(changes, _) => {
                self.cuts += changes.len();
                self.commit(changes)
            }
            Step::Move(changes, _) => {
                self.moves += changes.len();
                self.commit(changes)
            }
            Step::Merge(changes) => self.commit(changes),
            Step::LookAgain | Step::Rest => 0,
        };
        self.loads.inherit(&self.whole.catalog, self.began + Duration::from_secs(self.second));
        count += self.choose_homes();
        count += self.commit(Planner::new(&self.whole.catalog, &self.loads).evacuation());
        let (planner, busy) = (Planner::new(&self.whole.catalog, &self.loads), Default::default());
        self.arrivals.keep_to(&planner);
        count += self.commit(planner.resettling(&busy));
        let (planner, now) =
            (Planner::new(&self.whole.catalog, &self.loads), self.began + Duration::from_secs(self.second));
        for wave in planner.homecoming(policy, &self.arrivals, &busy) {
            self.arrivals.end(&wave, now);
            count += self.commit(wave.moves);
        }
        if catalog.shards().any(|it| !catalog.manifested().contains(it.id)) {
            self.commit(vec![Manifested::all_but(&catalog, Vec::new()).change()]);
        }
        count
    }

    fn choose_homes(&mut self) -> usize {
        let now = self.began + Duration::from_secs(self.second);
        self.demand.falls.take_from(&self.whole.catalog, &self.loads, now);
        let plan = self.demand.plan(&self.whole.catalog, self.policy, self.scope == Scope::Free);
        self.commit(Vec::from_iter(
            (self.whole.catalog.home_plan().as_ref() != Some(&plan)).then(|| plan.change()),
        ))
    }

    fn report(&mut self, member: &Member, traffic: &[Traffic], is_round: bool) -> Option<Report> {
        let (catalog, number) = (&self.whole.catalog, member.name.parse::<usize>().unwrap());
        let of = |shard: &Shard| &traffic[shard.database.0 as usize - 1];
        let mut shards =
            Vec::from_iter(catalog.shards_of(member.incarnation).map(|it| (it, self.load(it, of(it)))));
        let node = &mut self.nodes[number];
        let cost = |(shard, load): &(&Arc<Shard>, Load)| {
            let is_cold = self.second
                < *self.tenures.entry((shard.id, shard.epoch)).or_insert(self.second) + COLD_SECONDS;
            load.work() as f64 * of(shard).cost * if is_cold { 1.0 + node.coldness } else { 1.0 }
        };
        let work = shards.iter().map(cost).sum::<f64>();
        let requests = shards.iter().map(|it| of(it.0).requests).fold(0.0, f64::max);
        node.fullness =
            node.other_work + requests + work * node.slowness / POINTS_PER_CORE / self.policy.cores.min(5.0);

        let points = shards.iter().map(|(_, load)| load.points_per_second as f64).sum::<f64>();
        node.is_choked = points > node.link;
        for (_, load) in shards.iter_mut().filter(|_| node.is_choked) {
            load.points_per_second = (load.points_per_second as f64 * node.link / points) as u64;
        }
        let slot_millis = if node.is_choked { 200 } else { node.slot_millis };

        let thousandths = |share: f64| (share.min(1.0) * 1e3) as u64;
        let on_loop = (node.fullness * ON_LOOP).min((1.0 - node.waits) * (1.0 - node.stolen));
        let [tasks, event_loop, stolen] =
            [node.fullness.min(1.0 - node.stolen), on_loop, node.stolen].map(thousandths);
        let (awake, cores) = (thousandths(on_loop + node.waits), (self.policy.cores * 1e3) as u64);
        let running = Running { tasks, event_loop, stolen, awake, cores };
        let running = Some(running).filter(|_| !node.is_old);
        let is_full = running.is_some_and(Running::is_full);
        let floor = if is_full { 0 } else { self.policy.sample_floor(catalog, &self.loads, member) };
        for (_, load) in &mut shards {
            if load.points_per_second <= floor && load.series_per_second == 0 {
                load.samples = Samples::default();
            }
            if load.work() as f64 <= floor as f64 * WATCHED_SHARE {
                load.profile.iter_mut().for_each(|it| it.traffic.rows.clear());
            }
        }
        let report = Report {
            pressure: is_round.then(|| thousandths(node.fullness)),
            shards: shards.into_iter().map(|(shard, load)| (shard.id, load)).collect(),
            loop_pressure: is_round.then_some(awake),
            running,
            slot_millis: Some(slot_millis).filter(|_| points > 0.0 && !node.is_old),
            queued: node.queued,
        };
        (!node.is_silent).then_some(report)
    }

    fn load(&self, shard: &Shard, traffic: &Traffic) -> Load {
        let table = TableId(shard.database.0);
        let rows = self.rows.iter().map(|it| RowSample { table, next_table: table, ..it.clone() });
        let rows = Vec::from_iter(rows.filter(|it| shard.range.holds(it.position(&shard.order))));
        let positions = Vec::from_iter(rows.iter().map(|it| it.position(&shard.order)));
        let part = |whole: f64| (whole * rows.len() as f64 / f64::from(DEVICES)) as u64;
        // Each scan is of one device.
        let scans = if shard.order.groups().is_empty() { traffic.scans as u64 } else { part(traffic.scans) };
        let mut load = Load {
            points_per_second: part(traffic.points),
            scans_per_second: scans,
            series_per_second: part(traffic.new_series),
            stored_bytes: part(traffic.bytes),
            samples: Samples::new(positions.clone()),
            inherits_from: Some(Vec::new()),
            profile: Some(Profile { series: part(traffic.series), stored: positions, ..Profile::default() }),
        };
        load.profile.as_mut().unwrap().traffic.rows = rows;
        load
    }

    fn commit(&mut self, changes: Vec<Change>) -> usize {
        self.commit_as(self.whole.catalog.coordinator(), changes)
    }

    fn commit_as(&mut self, sender: Option<Incarnation>, changes: Vec<Change>) -> usize {
        let (count, mut loaded) = (changes.len(), |part| Some(self.whole.part(part)));
        let mut draft = Draft::new(&self.whole.catalog, Limits::default(), &mut loaded);
        for change in changes {
            let verdict = draft.admit(sender, &change.clone().into());
            assert!(matches!(verdict, Verdict::Granted), "{change:?}: {verdict:?}");
        }
        if draft.record_bytes() > 0 {
            let incarnation = self.whole.catalog.coordinator().unwrap_or(Incarnation(1));
            let entry = draft.seal(Author { incarnation, takes_role: true, nonce: 1, wall_time: 1 });
            self.whole.apply(&entry, SUPPORTED_LEVEL).unwrap();
        }
        count
    }

    fn database(&self, number: usize) -> &Database {
        self.whole.catalog.database_named(&format!("d{number}")).unwrap()
    }

    pub fn shards(&self, database: usize) -> usize {
        self.database(database).shards().len()
    }

    pub fn tag(&self, database: usize) -> Option<&str> {
        self.database(database).order().groups().first().map(|it| it.tag.as_str())
    }

    /// That of its first shard.
    pub fn owner(&self, database: usize) -> usize {
        self.database(database).shards()[0].home.parse().unwrap()
    }

    pub fn homes(&self) -> HomePlan {
        self.whole.catalog.home_plan().unwrap()
    }

    /// At the last look.
    pub fn fullest(&self) -> f64 {
        self.nodes.iter().map(|it| it.fullness).fold(0.0, f64::max)
    }
}
