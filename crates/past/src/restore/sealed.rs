//! Dating the last write of a writer that was sealed out, by the store's date of its slot. Nothing else tells, and the slot
//! is soon trimmed.

use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::insist;
use windlass_catalog::{Catalog, LastWrite, Stream};
use windlass_files::Error;
use windlass_log::landmark::Landmarks;
use windlass_stream::slot::{Head, SlotId};
use windlass_stream::spare::is_undated;

use crate::Keeper;

/// A store may give its dates in whole seconds.
const SECOND: i64 = 1_000_000_000;

/// Runs on every member, and notes them for the streams that it takes over.
pub(crate) async fn keep_noting(keeper: Arc<Keeper>) {
    let (mut topology, mut done) = (keeper.log.subscribe_topology(), BTreeSet::new());
    loop {
        let catalog = keeper.log.current();
        let own = || catalog.streams().filter(|it| it.writer() == keeper.me && catalog.horizon().is_some());
        let note = || async {
            let mut notes = Vec::new();
            for stream in Vec::from_iter(own().filter(|it| !done.contains(&(it.id, it.current().number)))) {
                notes.extend(unnoted(&keeper, &catalog, stream).await?.iter().map(LastWrite::note));
            }
            if !notes.is_empty() {
                keeper.log.commit(notes).await?;
            }
            Ok::<_, Error>(())
        };
        insist(&keeper.env, "date the last write of a former writer", note).await;
        done = own().map(|it| (it.id, it.current().number)).collect();
        drop(catalog);
        if topology.changed().await.is_err() {
            return;
        }
    }
}

/// Those of a stream's sealed generations of which the catalog has no note.
pub(super) async fn unnoted(
    keeper: &Keeper,
    catalog: &Catalog,
    stream: &Stream,
) -> Result<Vec<LastWrite>, Error> {
    let mut all = Vec::new();
    for next in &stream.generations {
        let generation = next.number.saturating_sub(1);
        if !next.follows_seal
            || catalog.last_writes().any(|it| (it.stream, it.generation) == (stream.id, generation))
        {
            continue;
        }
        let mut last = LastWrite { stream: stream.id, generation, ended_by: catalog.sequence(), slot: None };
        if let Some(slot) = next.first_slot.checked_sub(1)
            && let id = (SlotId { stream: stream.id, generation, slot })
            && let Some(object) = keeper.bucket.get(&id.key()).await?
            && let Ok(head) = Head::decode(keeper.cluster, id, &object.body)
            && !is_undated(&Landmarks::new(&keeper.bucket, keeper.cluster), id).await?
        {
            let (time, vague) = (keeper.clock.of_the_store(object.modified), object.modified % SECOND == 0);
            last.slot = Some((head.own.stamp, [time, time.saturating_add(if vague { SECOND } else { 0 })]));
        } else if let Some(slot) = next.first_slot.checked_sub(1)
            && !stream.is_trimmed(slot)
            && SlotId::of(stream, slot).generation == generation
        {
            last.slot = Some(LastWrite::unread_slot(keeper.clock.for_cuts()));
        }
        all.push(last);
    }
    Ok(all)
}
