//! Staged races, and a few hundred random runs.

mod batches;
mod copies;
mod erasing;
mod feed;
mod homes;
mod known_bugs;
mod late;
mod lowering;
mod moves;
mod orders;
mod packing;
mod past;
mod planned;
mod queries;
mod raise;
mod reels;
mod referrals;
mod seeds;
mod stage;
mod streams;
mod terms;
mod tiers;
mod writers;
mod zones;

use std::time::Duration;

use tokio::time::sleep;
use windlass_ingest::Outcome;
use windlass_peer::Service;
use windlass_sim::Sim;
use windlass_sim::history::Table;
use windlass_sim::world::{NodeId, Step};

use self::stage::Stage;

/// The first owner of the only shard.
const A: NodeId = 0;
/// Its next owner.
const B: NodeId = 1;
/// Takes the requests under test.
const RECEIVER: NodeId = 2;
/// The coordinator, which also takes the other requests.
const ADMIN: NodeId = 3;
/// The first writer of the only stream, in [`Stage::streaming`].
const WRITER: NodeId = 4;

const STREAM: Step = Step::Call(Service::Stream);
const SAVED: Option<Outcome> = Some(Outcome::Saved);
const TABLE: Table = Table { database: "grid", name: "turbine" };

/// Plays a script under five schedules, or the one that `WINDLASS_SIM_SCHEDULE` numbers. The history that it leaves is
/// checked like any other.
fn play(script: impl AsyncFn(Sim)) {
    let only =
        std::env::var("WINDLASS_SIM_SCHEDULE").ok().map(|it| it.parse().expect("a schedule is a number"));
    for seed in only.map_or(0..=4, |only| only..=only) {
        assert_eq!(windlass_sim::run(seed, &script).violations, [""; 0], "seed {seed}");
    }
}

/// Long enough for whatever is not trapped to finish.
async fn settle() {
    sleep(Duration::from_millis(200)).await;
}
