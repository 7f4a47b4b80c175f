//! Random clients.
//!
//! Half the lines overwrite a few hot points, which shows up reordering. The rest go to points of
//! their own, where a loss cannot be hidden by a later write.

use tokio::time::{Instant, sleep};
use windlass_ingest::Outcome;

use crate::Sim;
use crate::history::{Field, Line, Place, Table, Target};
use crate::world::NodeId;

/// Never dropped, so every check applies in full.
pub const LASTING: [Table; 3] = [
    Table { database: "grid", name: "turbine" },
    Table { database: "grid", name: "meter" },
    Table { database: "lab", name: "probe" },
];
/// Each loses fields and rows now and then, in shards that it may share with lasting tables. The second
/// is also dropped, and the third with its database.
pub const FLEETING: [Table; 3] = [
    Table { database: "grid", name: "relay" },
    Table { database: "lab", name: "trial" },
    Table { database: "scratch", name: "pad" },
];

const SERIES: u32 = 4;
const HOUR: i64 = 3_600_000_000_000;
/// Near the simulated clock, so that points fall in the current window and some old ones.
const NOW: i64 = 1_740_787_200_000_000_000;

#[derive(Clone, Copy)]
pub(crate) struct Workload {
    /// The longest that a client thinks between requests, in milliseconds.
    pub think: u64,
    pub drops: bool,
    /// Whether requests go only to ready nodes, and must all succeed.
    pub strict: bool,
    /// A node that gets no requests.
    pub avoid: Option<NodeId>,
}

impl Workload {
    /// One client's requests, one after another, until `until`.
    pub async fn client(self, sim: Sim, until: impl Fn(Instant) -> bool) {
        let world = &sim.world;
        while !until(Instant::now()) {
            let mut nodes = if self.strict || world.chance(0.8) { sim.ready_nodes() } else { sim.nodes() };
            nodes.retain(|&node| Some(node) != self.avoid);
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
        let table = if world.chance(if self.drops { 0.5 } else { 0.2 }) {
            world.pick(&FLEETING)
        } else {
            world.pick(&LASTING)
        };
        if self.drops && world.chance(0.05) {
            let (table, what) = random_removal(sim);
            return (!sim.remove(node, table, what).await).then(|| "a removal".into());
        }
        if world.chance(0.3) {
            return sim.read(node, table).await.err().map(|error| error.to_string());
        }
        let neighbours: Vec<_> =
            LASTING.iter().chain(&FLEETING).filter(|it| it.database == table.database).collect();
        let lines = (0..world.range(1..=4)).map(|_| random_line(sim, *world.pick(&neighbours))).collect();
        match sim.write(node, lines, world.chance(0.85)).await {
            Some(Outcome::Saved | Outcome::Refused { .. }) => None,
            failure => Some(format!("{failure:?}")),
        }
    }
}

fn random_removal(sim: &Sim) -> (Table, Target) {
    let world = &sim.world;
    let (table, field) = (world.pick(&FLEETING), world.pick(&["a", "b", "contested0"]));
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
    } else if world.chance(0.5) {
        line.fields.remove(world.range(0..2));
    }
    let contested = world.chance(0.08);
    if contested {
        // Clients race to fix this column's kind, and the losers are refused.
        let name = format!("contested{}", if FLEETING.contains(&table) { 0 } else { line.id / 200 });
        line.fields.push(Field { name, integer: world.chance(0.5) });
    }
    line.malformed = world.chance(0.01);
    if contested || line.malformed || world.chance(0.05) {
        line.fields.insert(0, Field { name: format!("new{}", line.id), integer: false });
    }
    line
}
