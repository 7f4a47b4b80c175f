//! The cluster's own judgement of a release, whoever restarts the nodes and whether or not they still watch.
//!
//! While releases differ or the level could rise, two nodes measure the cluster as `upgrade roll` would. They restart
//! nothing. They only say what they find, and keep the level from rising, so that a rollback stays possible.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::Env;
use windlass_catalog::{Catalog, Change, Hold};
use windlass_node::{Node, Session};
use windlass_roll::{
    Baseline, Fault, Figures, Finding, KeptBaseline, Latencies, Roll, Strikes, Trial, judge, release,
};
use windlass_server::api::NodeView;

use super::access::Access;
use super::fleet::Fleet;
use super::observer::{Observer, names};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// A window is an eighth of the soak, within these bounds.
const WINDOWS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(10)];

/// Runs for as long as the node does.
pub async fn run(env: Env, node: Node, access: Access) {
    let mut without_seat = None;
    loop {
        env.doze(LOOK_EVERY).await;
        let Some(session) = node.session() else { continue };
        // A seat depends on members, levels and holds, and a change of any is one of the topology.
        let state = Some((session.incarnation, session.log.current().topology_sequence()));
        let Some(seat) = (state != without_seat).then(|| seat_of(&session)).flatten() else {
            without_seat = state;
            continue;
        };
        match async { Fleet::open(access.client()?).await }.await {
            Ok(fleet) => watch(&session, fleet, seat).await,
            Err(error) => {
                tracing::warn!(%error, "cannot judge the new release: this node does not reach its own URL");
                sleep(RETRY_AFTER).await;
            }
        }
    }
}

#[derive(PartialEq)]
struct Seat {
    /// The release on trial.
    version: String,
    level: u16,
    /// A witness runs an earlier one, since the new one may be too sick to judge itself. It begins holds and ends none.
    is_witness: bool,
    /// The judging begins anew when a roll does or passes.
    is_in_roll: bool,
}

fn seat_of(session: &Session) -> Option<Seat> {
    let catalog = session.log.current();
    let (running, all) = (Trial::of_members(&catalog), Trial::of(&catalog));
    let is_witness = all.earlier.first().is_some_and(|it| it.incarnation == session.incarnation);
    let judge = running.newest.first().filter(|it| {
        let is_open = running.is_mixed()
            || it.level > catalog.committed_level()
            || catalog.hold_named(Hold::FIGURES).is_some();
        it.incarnation == session.incarnation && is_open
    });
    let tried = judge.or(all.newest.first().filter(|_| is_witness))?;
    Some(Seat {
        version: tried.version.clone(),
        level: tried.level.0,
        is_witness: judge.is_none(),
        is_in_roll: catalog.hold_named(Hold::ROLL).is_some(),
    })
}

async fn watch(session: &Session, mut fleet: Fleet, seat: Seat) {
    let catalog = session.log.current();
    let is_new = |node: &NodeView| release(&node.version, node.level) >= release(&seat.version, seat.level);
    let mut observer = Observer::new((session.soak / 8).clamp(WINDOWS[0], WINDOWS[1])).forgetful();
    let mut before =
        baseline_of_roll(&catalog, &seat.version).or_else(|| kept_baseline(&catalog)).unwrap_or_default();
    let (mut strikes, mut doubted_at) = (Strikes::default(), Instant::now());
    let mut has_seen_release = false;
    let is_seated = || seat_of(session).as_ref() == Some(&seat);
    while is_seated() {
        if seat.is_witness && !Trial::of_members(&session.log.current()).is_mixed() {
            // What has counted against a node is kept while it is evicted.
            sleep(LOOK_EVERY).await;
            _ = fleet.look().await;
            continue;
        }
        observer.prepare(&fleet.client, &names(&fleet.view, is_new), &mut before).await;
        let mut window = observer.watch(&mut fleet, is_new).await;
        if !is_seated() {
            break;
        }
        // Restarts cannot be told from those of the upgrade, and each begins the soak anew in any case.
        window.crashed.clear();
        window.evicted.clear();
        // Nodes need not be able to reach each other's URLs.
        window.nodes.retain(|name, _| fleet.member(name).is_some_and(|node| observer.has_heard(node)));
        let on_trial = names(&fleet.view, is_new);
        if on_trial.iter().all(|name| !window.nodes.contains_key(name)) {
            // A window that shows nothing of the release does not speak for it.
            doubted_at = Instant::now();
        } else {
            has_seen_release = true;
        }
        let old = window.nodes.iter().filter(|(name, _)| !on_trial.contains(name));
        if !is_measured(&before) && Figures::sum(old.map(|it| it.1)).test_queries.requests > 0 {
            before.measure(&window, &on_trial);
        }
        let catalog = session.log.current();
        if !seat.is_witness {
            keep_baseline(session, &catalog, &before, has_seen_release).await;
        }
        if catalog.hold_named(Hold::FIGURES).is_some() {
            // A release may slow its own pings. They can spare it a hold, but not end one.
            let tried = window.nodes.iter_mut().filter(|(name, _)| on_trial.contains(name));
            tried.for_each(|(_, figures)| figures.pings = Latencies::default());
        }
        let proven = strikes.count(&judge(&window, &on_trial, &before));
        let change = match proven.iter().min_by_key(|finding| finding.fault != Fault::Answers) {
            Some(Finding { fault, evidence }) => {
                doubted_at = Instant::now();
                // Once the last old node has gone, wrong answers no longer show. So that hold never ends by itself.
                let name = if *fault == Fault::Answers { Hold::ANSWERS } else { Hold::FIGURES };
                // A roll takes a hold from before it for an earlier release's.
                let began = catalog.hold_named(Hold::ROLL).map(|hold| hold.since);
                let is_news = catalog.hold_named(name).is_none_or(|hold| Some(hold.since) <= began);
                is_news.then(|| {
                    tracing::warn!(evidence, "the new release looks bad, so the feature level is held");
                    Hold::new(name, "", evidence, chrono::Utc::now().timestamp()).put()
                })
            }
            None if !seat.is_witness
                && doubted_at.elapsed() >= session.soak
                && strikes.clean_windows() > 0 =>
            {
                catalog.hold_named(Hold::FIGURES).map(|_| Hold::end(Hold::FIGURES))
            }
            None => None,
        };
        if let Some(change) = change
            && let Err(error) = session.log.commit(change).await
        {
            tracing::warn!(%error, "cannot record the judgement of the new release");
        }
    }
}

/// What a roll to this release measured before it began.
fn baseline_of_roll(catalog: &Catalog, version: &str) -> Option<Baseline> {
    let roll = catalog.roll().and_then(|json| serde_json::from_slice::<Roll>(json).ok());
    roll.filter(|roll| roll.to == version).map(|roll| roll.before).filter(is_measured)
}

fn is_measured(before: &Baseline) -> bool {
    before.fleet.test_queries.requests > 0
}

/// The figures outlive their judge, since the earlier release cannot be measured again once its last node has gone.
async fn keep_baseline(session: &Session, catalog: &Catalog, before: &Baseline, has_seen_release: bool) {
    let compared_by = has_seen_release.then_some(session.incarnation.0);
    let kept = KeptBaseline { level: catalog.committed_level().0, before: before.clone(), compared_by };
    let json = serde_json::to_vec(&kept).expect("figures are JSON");
    if is_measured(before)
        && catalog.baseline().is_none_or(|stored| *stored != json)
        && let Err(error) = session.log.commit(Change::set_baseline(json)).await
    {
        tracing::warn!(%error, "cannot record the figures of the earlier release");
    }
}

/// What an earlier judge measured. It may be of an upgrade that was rolled back long ago, so it yields to a new
/// measurement if a node of an earlier release is left and no hold rests on it.
fn kept_baseline(catalog: &Catalog) -> Option<Baseline> {
    let kept: KeptBaseline = serde_json::from_slice(catalog.baseline()?).ok()?;
    let can_measure = Trial::of_members(catalog).is_mixed();
    let is_needed = !can_measure || catalog.hold_named(Hold::FIGURES).is_some();
    (is_needed && kept.level == catalog.committed_level().0).then_some(kept.before)
}
