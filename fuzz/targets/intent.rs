//! The log's messages. The intents of a request are judged in the state that the first byte picks, and those
//! granted must alone make the same entry.
#![no_main]

#[path = "../../crates/log/src/message.rs"]
mod message;

use message::{Batch, Header, Reply, Request, Role};
use windlass_base::Sequence;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Change, Intent};
use windlass_fuzz::history::histories;
use windlass_fuzz::{STEPS, round_trip};

// What that file takes from the rest of its crate.
mod repair {
    #[derive(Debug, PartialEq)]
    pub enum Damage {
        Entry(windlass_base::Sequence),
        Root,
        Run(windlass_catalog::checkpoint::RunId),
    }
    windlass_catalog::wire_enum!(Damage { 1 => Entry(sequence), 2 => Root, 3 => Run(id) });
}

fn seeds() -> Vec<Vec<u8>> {
    let request = |(step, changes): (usize, &[Change])| {
        let intents: Vec<Intent> = changes.iter().map(|change| change.clone().into()).collect();
        [vec![step as u8], intents.encode()].concat()
    };
    let changes: Vec<_> = histories().into_iter().flat_map(|history| history.changes).collect();
    changes.windows(3).enumerate().map(request).collect()
}

fn judge(input: &[u8]) -> Option<()> {
    let (&step, intents) = input.split_first()?;
    let intents = Vec::<Intent>::decode(intents).ok()?;
    let mut model = STEPS.get(usize::from(step))?.0.clone();
    let (sender, mut again) = (Some(model.catalog.coordinator()?), model.clone());
    let verdicts = model.commit_as(sender, intents.clone());
    let granted = intents.into_iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_ok());
    again.commit_as(sender, granted.map(|(intent, _)| intent).collect());
    assert_eq!((model.entries, model.whole), (again.entries, again.whole));
    Some(())
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    round_trip(input, |bytes| Request::decode(bytes), Request::encode);
    round_trip(input, |bytes| Reply::decode(bytes), Reply::encode);
    judge(input);
});
