//! Moving a part of a directory from one group to another, while clients use it.
//!
//! 1. The root group records the move, and gives it its ID.
//! 2. The target hides the part, and is sent copies of its objects, in rounds that each send what has changed.
//! 3. The source freezes the part. From here to step 5, requests for those keys wait. Rounds go on until one finds
//!    both sides equal.
//! 4. The target opens the part. No route leads there yet.
//! 5. The root group changes the map, unless it has already given the move up.
//! 6. The source deletes its copies, and turns away the routes from before step 5. The target gets a receipt.
//!
//! So at no time do both groups take requests for a key. Whoever finds a move unfinished asks the root group to give
//! it up, and acts on the verdict, whichever it is. An empty directory leaves the map by the same steps, with no target.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::body::Body;
use crate::command::{Command, Condition, Object, Operation, Outcome, Proposal, Query, Refusal};
use crate::layout::GroupId;
use crate::metrics::METRICS;
use crate::peer::Unfetched;
use crate::router::Router;
use crate::staged::Staged;
use crate::state::gate::{GateStep, Ticket};
use crate::state::receipts::Receipt;
use crate::state::routes::{Edition, MapStep, Move, Part, Verdict};

/// The part is frozen once a round has had no more than this to send. A part that is written faster than it can be
/// copied does not get there in `MAX_ROUNDS`, and stays where it is.
const QUIET_BYTES: u64 = 16 << 20;
const QUIET_OBJECTS: usize = 512;
const MAX_ROUNDS: u32 = 12;

/// Objects that are copied at once, each with one chunk in memory.
pub const CONCURRENT_COPIES: usize = 8;

/// Clients wait for the source's last step, so a target that has just lost its majority must not hold that up.
const LONGEST_WAIT_FOR_TARGET: Duration = Duration::from_secs(1);

/// The steps of a ticket that come after the rounds.
const OPEN: u32 = u32::MAX - 1;
const END: u32 = u32::MAX;

/// Returns whether the map has changed.
pub async fn run(router: &Arc<Router>, part: Part, to: Option<GroupId>) -> Result<bool, Refusal> {
    let Outcome::Move(moving) = ask_root(router, MapStep::Begin { part, to }).await? else {
        return Ok(false);
    };
    let transfer = Transfer { router, moving: &moving };
    let prepared = match to {
        Some(to) => transfer.copy(to).await,
        None => transfer.is_empty().await,
    };
    let is_done = conclude(router, moving.id, prepared == Ok(true)).await?;
    let Move { part, from, .. } = moving;
    if let Some(to) = to {
        let slices = part.slices.count_ones();
        match is_done {
            true => {
                tracing::info!("moved {slices} slices of {:?} from group {} to {to}", part.directory, from[0])
            }
            false => tracing::warn!("gave up a move of {:?} to group {to}: {prepared:?}", part.directory),
        }
    }
    METRICS.moves.inc_by(is_done.into());
    Ok(is_done)
}

/// Asks for a verdict on a move, carries out the one that stands, and returns whether the map has changed.
pub async fn conclude(router: &Arc<Router>, id: u64, is_done: bool) -> Result<bool, Refusal> {
    let era = router.peers.era();
    let moving = match ask_root(router, MapStep::Decide { id, is_done }).await? {
        Outcome::Move(moving) if moving.id == id => moving,
        _ => return Ok(false),
    };
    let (transfer, part) = (Transfer { router, moving: &moving }, moving.part.clone());
    let (target, source) = match moving.verdict {
        Verdict::Done(version) => {
            // A directory that leaves the map has no objects to drop, and its receipts must outlast it.
            let part = Part { slices: if moving.to.is_some() { part.slices } else { 0 }, ..part };
            (transfer.arrival(Edition::new(era, version)).await?, GateStep::Drop { part, fence: version })
        }
        _ => (GateStep::Drop { part, fence: 0 }, GateStep::Open),
    };
    // The sources come first, since clients wait for them, but not while the target may be showing its copies.
    let may_be_showing = !matches!(moving.verdict, Verdict::Done(_));
    let mut steps: Vec<_> = moving.from.iter().map(|group| (*group, source.clone())).collect();
    if let Some(to) = moving.to {
        steps.insert(if may_be_showing { 0 } else { steps.len() }, (to, target));
    }
    for (group, step) in steps {
        transfer.step(group, END, step).await?;
    }
    ask_root(router, MapStep::Forget { id }).await?;
    Ok(!may_be_showing)
}

async fn ask_root(router: &Router, step: MapStep) -> Result<Outcome, Refusal> {
    router.execute(GroupId::ROOT, Operation::Write(Command::Map(step).into())).await
}

struct Transfer<'a> {
    router: &'a Arc<Router>,
    moving: &'a Move,
}

impl Transfer<'_> {
    /// Returns false if the group has gone past this step.
    async fn step(&self, group: GroupId, step: u32, action: GateStep) -> Result<bool, Refusal> {
        let command = Command::Gate(Ticket { id: self.moving.id, step }, action);
        Ok(self.router.execute(group, Operation::Write(command.into())).await? == Outcome::Done)
    }

    /// The target's last step in a move that changed the map to `edition`. If this is repeated, the source may have
    /// dropped its own receipts, and a merge then keeps more than it need.
    async fn arrival(&self, edition: Option<Edition>) -> Result<GateStep, Refusal> {
        let Move { part, from, to, .. } = self.moving;
        let (&[from], Some(to), Some(before), 3..) = (&from[..], to, edition, self.router.peers.level())
        else {
            return Ok(GateStep::Open);
        };
        let ask = |group| self.router.execute(group, Operation::Read(Query::Receipts(part.clone())));
        let (passed_on, earlier) = tokio::join!(ask(from), timeout(LONGEST_WAIT_FOR_TARGET, ask(*to)));
        let Outcome::Receipts(mut receipts) = passed_on? else { return Err(Refusal::Unknown) };
        receipts.retain(|it| it.from != *to);
        receipts.push(Receipt { slices: part.slices, from, before });
        // The target has some if it held these slices before their directory last left the map.
        if let Ok(Ok(Outcome::Receipts(earlier))) = earlier {
            for old in earlier {
                let renewed =
                    receipts.iter().filter(|it| it.from == old.from).fold(0, |all, it| all | it.slices);
                receipts.push(Receipt { slices: old.slices & !renewed, ..old });
            }
        }
        Ok(GateStep::Receive(part.clone(), receipts))
    }

    async fn freeze(&self) -> Result<bool, Refusal> {
        for group in &self.moving.from {
            if !self.step(*group, 1, GateStep::Freeze(self.moving.part.clone())).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn is_empty(&self) -> Result<bool, Refusal> {
        let mut is_empty = self.freeze().await?;
        for group in &self.moving.from {
            is_empty = is_empty && objects(self.router, *group, &self.moving.part).await?.is_empty();
        }
        Ok(is_empty)
    }

    /// Steps 2 to 4. Returns whether the target now holds exactly what the frozen source does.
    async fn copy(&self, to: GroupId) -> Result<bool, Refusal> {
        let [from] = self.moving.from[..] else { return Ok(false) };
        let (mut is_frozen, mut is_quiet) = (false, false);
        for round in 1..=MAX_ROUNDS {
            // A new ticket, so that no copy of an earlier round can land after this round has compared the two.
            if !self.step(to, round, GateStep::Hide(self.moving.part.clone())).await? {
                return Ok(false);
            }
            if is_quiet && !std::mem::replace(&mut is_frozen, true) && !self.freeze().await? {
                return Ok(false);
            }
            let held_by = |group| objects(self.router, group, &self.moving.part);
            let (mut missing, mut extra) = tokio::try_join!(held_by(from), held_by(to))?;
            missing.retain(|key, object| extra.remove(key).is_none_or(|copy| copy.meta != object.meta));
            if is_frozen && missing.is_empty() && extra.is_empty() {
                return self.step(to, OPEN, GateStep::Open).await;
            }
            let bytes: u64 = missing.values().map(|object| object.meta.size).sum();
            is_quiet = bytes <= QUIET_BYTES && missing.len() <= QUIET_OBJECTS;
            if !extra.is_empty() {
                let delete = Command::Delete { keys: extra.into_keys().collect() };
                self.step(to, round, GateStep::Copy(delete.into())).await?;
            }
            let ticket = Ticket { id: self.moving.id, step: round };
            let copies = stream::iter(missing).map(|(key, object)| {
                copy_object(self.router, from, (to, ticket), key, Condition::Always, object)
            });
            let copied: Vec<_> = copies.buffer_unordered(CONCURRENT_COPIES).try_collect().await?;
            // Clients must not wait for an object that cannot be read. One that was only deleted is gone next round.
            if copied.iter().any(|outcome| *outcome != Ok(Outcome::Done)) {
                if is_frozen {
                    return Ok(false);
                }
                is_quiet = false;
            }
        }
        Ok(false)
    }
}

/// What `group` has of `part`, hidden or not.
pub async fn objects(
    router: &Router,
    group: GroupId,
    part: &Part,
) -> Result<BTreeMap<String, Object>, Refusal> {
    let (mut objects, mut next) = (BTreeMap::new(), Some(String::new()));
    while let Some(after) = next {
        let query = Query::Page { part: part.clone(), after };
        let Outcome::Page(page, more) = router.execute(group, Operation::Read(query)).await? else {
            return Err(Refusal::Unknown);
        };
        objects.extend(page);
        next = more;
    }
    Ok(objects)
}

/// Returns what the target answered, unless the object cannot be read. `ticket` must be the target's latest.
pub async fn copy_object(
    router: &Arc<Router>,
    from: GroupId,
    (to, ticket): (GroupId, Ticket),
    key: String,
    condition: Condition,
    object: Object,
) -> Result<Result<Outcome, Unfetched>, Refusal> {
    let (staged, mut body) = (Staged::new(router, to), Body::default());
    for (at, chunk) in object.chunks.iter().enumerate() {
        if at > 0 {
            staged.add(body).await?;
        }
        let bytes = match router.read(from, chunk.id, 0..chunk.len as usize).await {
            Ok(bytes) => bytes,
            Err(unfetched) => return Ok(Err(unfetched)),
        };
        METRICS.balanced_bytes.inc_by(bytes.len() as u64);
        body = Body::new(bytes);
    }
    let put = Command::Put { key, condition, meta: object.meta, parts: staged.parts() };
    let command = Command::Gate(ticket, GateStep::Copy(put.into()));
    let outcome = router.execute(to, Operation::Write(Proposal { command, body })).await?;
    staged.settle(&outcome);
    Ok(Ok(outcome))
}
