//! The notes that the catalog carries for upgrades: a named hold, and the state of a roll, which is then resumed.
#![no_main]

use bytes::Bytes;
use windlass_catalog::records::HOLD;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Hold, Record, Scope};
use windlass_roll::{Action, Figures, Node, Observation, Outcome, Phase, Plan, Roll, Window, step};

const NODES: [&str; 4] = ["a", "b", "c", "d"];
/// Far more than a roll of so few nodes takes.
const MOST_STEPS: usize = 500;

fn figures() -> Figures {
    let mut figures = Figures { seconds: 4.0, cpu_seconds: 1.0, ..Figures::default() };
    figures.writes.requests = 100;
    (0..100).for_each(|_| figures.writes.latencies.record(0.002));
    figures
}

/// Runs the roll on a sound cluster, and returns each state that it passed through.
fn resume(mut roll: Roll) -> Vec<Vec<u8>> {
    let plan = Plan { judges: true, can_undo: true, ..Plan::default() };
    let nodes = NODES.map(|name| Node { name: name.into(), is_member: true, ..Node::default() });
    let (mut outcome, mut states) = (Outcome::None, Vec::new());
    for _ in 0..MOST_STEPS {
        outcome = match step(&mut roll, &plan, Observation { nodes: nodes.to_vec(), outcome }) {
            Action::Watch => {
                let nodes = NODES.iter().map(|&name| (name.into(), figures())).collect();
                Outcome::Watched(Window { nodes, ..Window::default() })
            }
            Action::Restart(_) => Outcome::Restarted { untouched: Vec::new(), faults: Vec::new() },
            Action::Check(_) => Outcome::Checked { faults: Vec::new() },
            Action::Finish => Outcome::Finished { faults: Vec::new() },
            Action::Undo(names) => Outcome::Undone { back: names, stuck: Vec::new() },
            Action::End => return states,
        };
        roll.summary();
        states.push(serde_json::to_vec(&roll).unwrap());
    }
    panic!("the roll does not end: {roll:?}");
}

fn seeds() -> Vec<Vec<u8>> {
    let mut rejected = Roll::default();
    (rejected.phase, rejected.on_trial) = (Phase::Rejected, vec!["a".into(), "b".into()]);
    [vec![Hold::new("audit", "me", "why", 1).encode()], resume(Roll::default()), resume(rejected)].concat()
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    let body = Bytes::copy_from_slice(input);
    let key = body.slice(..body.len().min(8));
    let hold = Hold::read(&Record { id: HOLD, skip_safe: true, tombstone: false, scope: Scope::Cluster, key, body });
    assert_eq!(Hold::decode(&hold.encode()), Ok(hold));
    _ = serde_json::from_slice(input).map(resume);
});
