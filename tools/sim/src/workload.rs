//! Random clients.
//!
//! Half the lines overwrite a few hot points, which shows up reordering. The rest go to points of
//! their own, where a loss cannot be hidden by a later write.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_gather::Error;
use windlass_ingest::Outcome;

use crate::Sim;
use crate::history::{Field, Line, Place, Removal, Table, Target};
use crate::world::{NodeId, START_NANOS};

/// Never dropped, so every check applies in full.
const LASTING: [Table; 3] = [
    Table { database: "grid", name: "turbine" },
    Table { database: "grid", name: "meter" },
    Table { database: "lab", name: "probe" },
];
/// Each loses fields and rows now and then, in shards that it may share with lasting tables. The second
/// is also dropped, and the third with its database.
const FLEETING: [Table; 3] = [
    Table { database: "grid", name: "relay" },
    Table { database: "lab", name: "trial" },
    Table { database: "scratch", name: "pad" },
];
/// Each has its retention changed now and then, and loses fields and rows. The first shares shards with lasting
/// tables. The others' database has a period too.
const AGEING: [Table; 3] = [
    Table { database: "grid", name: "alarm" },
    Table { database: "weather", name: "rain" },
    Table { database: "weather", name: "wind" },
];

pub fn tables() -> impl Iterator<Item = Table> {
    LASTING.into_iter().chain(FLEETING).chain(AGEING)
}

const SERIES: u32 = 4;
const HOUR: i64 = 3_600_000_000_000;
/// Near the simulated clock, so that points fall in the current window and some old ones.
const NOW: i64 = START_NANOS;

#[derive(Clone, Copy)]
pub(crate) struct Workload {
    /// The longest that a client thinks between requests, in milliseconds.
    pub think: u64,
    pub drops: bool,
    pub retention: bool,
    /// Whether requests go only to ready nodes, and must all succeed.
    pub strict: bool,
    /// A node that gets no requests, and whose zone gets none.
    pub avoid: Option<NodeId>,
}

impl Workload {
    /// One client's requests, one after another, until `until`.
    pub async fn client(self, sim: Sim, until: impl Fn(Instant) -> bool) {
        let world = &sim.world;
        while !until(Instant::now()) {
            let mut nodes = if self.strict || world.chance(0.8) { sim.ready_nodes() } else { sim.nodes() };
            nodes.retain(|&node| Some(node) != self.avoid);
            nodes.retain(|&node| !sim.has_zones() || self.avoid.map(Sim::zone) != Some(Sim::zone(node)));
            if !nodes.is_empty() {
                let node = world.pick(&nodes);
                if let Some(failure) = self.request(&sim, node).await.filter(|_| self.strict) {
                    let promise = if self.avoid.is_some() { "failover" } else { "P7" };
                    world
                        .violate(format_args!("{promise}: a request to ready node {node} failed: {failure}"));
                }
            }
            sleep(world.any_scale(self.think)).await;
        }
    }

    /// Gives the reason if the request fails.
    async fn request(self, sim: &Sim, node: NodeId) -> Option<String> {
        let world = &sim.world;
        let table = if self.retention && world.chance(0.6) {
            world.pick(&AGEING)
        } else if world.chance(if self.drops { 0.5 } else { 0.2 }) {
            world.pick(&FLEETING)
        } else {
            world.pick(&LASTING)
        };
        if self.drops && world.chance(0.05) {
            let (table, what) = random_removal(sim, self.retention);
            return (!sim.remove(node, table, what).await).then(|| "a removal".into());
        }
        if AGEING.contains(&table) && world.chance(0.12) {
            let of_database = table != AGEING[0] && world.chance(0.6);
            return (!sim.retain(node, table, of_database, random_period(sim)).await)
                .then(|| "a retention".into());
        }
        if world.chance(0.3) {
            let failure =
                sim.read(node, table).await.err().filter(|error| !(self.drops && *error == Error::Dropped));
            return failure.map(|error| error.to_string());
        }
        let neighbours: Vec<_> = tables()
            .filter(|it| it.database == table.database && (self.retention || !AGEING.contains(it)))
            .collect();
        let lines: Vec<_> =
            (0..world.range(1..=4)).map(|_| random_line(sim, world.pick(&neighbours))).collect();
        match sim.write(node, lines.clone(), world.chance(0.85)).await {
            Some(Outcome::Saved | Outcome::Refused { .. }) => None,
            _ if races_a_removal(sim, &lines) => None,
            failure => Some(format!("{failure:?}")),
        }
    }
}

/// Whether one of the lines, which have just been answered, names something that was removed meanwhile.
fn races_a_removal(sim: &Sim, lines: &[Line]) -> bool {
    let history = sim.history.lock();
    let meets = |removal: &Removal, line: &Line| {
        removal.span.end > line.id
            && removal.concerns(line.table)
            && line.fields.iter().any(|field| removal.takes_value(line.place, &field.name))
    };
    history.removals.iter().any(|removal| lines.iter().any(|line| meets(removal, line)))
}

/// Some end during the run, for rows of the present or of two hours ago.
fn random_period(sim: &Sim) -> Option<Duration> {
    let world = &sim.world;
    match world.range(0..8) {
        0 => None,
        1 => Some(Duration::MAX),
        2 | 3 => Some(Duration::from_hours(world.pick(&[0, 2])) + world.millis(1..=20_000)),
        _ => Some(Duration::from_hours(world.pick(&[1, 1, 100, 1_000]))),
    }
}

fn random_removal(sim: &Sim, retention: bool) -> (Table, Target) {
    let world = &sim.world;
    let (table, field) = (
        world.pick(if retention && world.chance(0.4) { &AGEING } else { &FLEETING }),
        world.pick(&["a", "b", "contested0"]),
    );
    let times = world.pick(&[NOW..=NOW, NOW - 3 * HOUR..=NOW + world.range(0..1_000), i64::MIN..=i64::MAX]);
    match world.range(0..8) {
        0 => (FLEETING[2], Target::Database),
        1 | 2 => (world.pick(&FLEETING[1..]), Target::Table),
        3 => (table, Target::Field(field)),
        4 => (table, Target::FieldName(field)),
        _ => (table, Target::Rows { series: world.chance(0.7).then(|| world.range(0..SERIES)), times }),
    }
}

fn random_line(sim: &Sim, table: Table) -> Line {
    let world = &sim.world;
    let mut line = sim.line(table, Place { series: world.range(0..SERIES), time: NOW }, &["a", "b"]);
    if world.chance(0.5) {
        line.place.time = NOW - world.pick(&[0, 0, 0, 2, 700]) * HOUR + line.id as i64;
    } else {
        if world.chance(0.5) {
            line.fields.remove(world.range(0..2));
        }
        if AGEING.contains(&table) {
            line.place.time -= world.pick(&[0, 2]) * HOUR;
        }
    }
    let contested = world.chance(0.08);
    if contested {
        // Clients race to fix this column's kind, and the losers are refused.
        let name = format!("contested{}", if LASTING.contains(&table) { line.id / 200 } else { 0 });
        line.fields.push(Field { name, integer: world.chance(0.5) });
    }
    line.malformed = world.chance(0.01);
    if contested || line.malformed || world.chance(0.05) {
        line.fields.insert(0, Field { name: format!("new{}", line.id), integer: false });
    }
    line
}
