//! Ending the [marks](AnyValueMark) of deletions by any value of a tag, once nothing shows those any more.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::records::ANY_VALUE;
use windlass_catalog::{AnyValueMark, CURSOR_ENTRIES, Catalog, Entry, PastDeletes, RowDelete};
use windlass_cuts::keys::{self, Kept};
use windlass_files::Error;
use windlass_log::LogError;
use windlass_log::stored::{read_entries, read_to_end};

use crate::scrub::scrub_reel;
use crate::{Keeper, give_up};

const READS_AT_ONCE: usize = 32;

/// `found` keeps the mark for which it has searched the log, and what it found.
pub(crate) async fn tend_marks(
    keeper: &Keeper,
    found: &mut Option<(AnyValueMark, Option<Sequence>)>,
) -> Result<(), Error> {
    let catalog = keeper.log.current();
    let Some(mark) = catalog.any_value_marks().max_by_key(|it| it.entry) else { return Ok(()) };
    if catalog.may_delete_any_value() {
        return Ok(());
    }
    let Some(retired_by) = mark.retired_by else {
        let retired = AnyValueMark { retired_by: Some(catalog.sequence()), ..mark };
        return Ok(keeper.log.commit(retired.note()).await.map(drop)?);
    };
    if catalog.keeps(retired_by) {
        if !catalog.is_undoing(ANY_VALUE) {
            return Ok(());
        }
        let last = match *found {
            Some((of, last)) if of == mark => last,
            _ => found.insert((mark, last_ordered(keeper, &catalog, retired_by).await?)).1,
        };
        if let Some(last) = last.filter(|&it| catalog.keeps(it)) {
            return give_up::through(keeper, &catalog, last, "the last delete by any value of a tag").await;
        }
        // Its rows would be subject to the copy's deletion.
        if give_up::may_undelete_before(keeper, &catalog, retired_by.next()).await? {
            return Ok(());
        }
    }
    if !catalog.scrubs_any_value() || may_scrub_for_good(&catalog) {
        // Only reels still have the rows of a final one. Once those are clean it may stay on record, since it is then as good
        // as the deletion of nothing that 0.8.1 takes it for. So no reel need go for its sake.
        for last in
            Vec::from_iter(catalog.databases().filter_map(|it| Some((it.id, it.last_final_by_any_value()?))))
        {
            scrub_reels(keeper, &catalog, last, &[]).await?;
        }
        keeper.log.commit(Vec::from_iter(catalog.any_value_marks().map(AnyValueMark::forget))).await?;
    }
    Ok(())
}

/// An entry up to `end` after which none was in force that a client had ordered, unless that is so from the horizon on.
///
/// The others are those that a copy is born with. It has no state from before the level rose, and 0.8.1 reaches no later one.
async fn last_ordered(keeper: &Keeper, catalog: &Catalog, end: Sequence) -> Result<Option<Sequence>, Error> {
    let Some(horizon) = catalog.horizon() else { return Ok(None) };
    let then = keeper.past().catalog_after(None, horizon.sequence).await?;
    let (mut is_in_force, mut last) = (then.any_value_marks().any(|it| it.retired_by.is_none()), None);
    let count = end.0.saturating_sub(horizon.sequence.0) as usize;
    let mut entries = read_to_end(&keeper.bucket, horizon.sequence.next(), READS_AT_ONCE).take(count).boxed();
    while let Some(entry) = entries.try_next().await? {
        if AnyValueMark::is_retired_in(&entry) && std::mem::take(&mut is_in_force) {
            last = Some(entry.sequence);
        }
        is_in_force |= AnyValueMark::ordered_in(&entry).next().is_some();
        tokio::task::consume_budget().await;
    }
    Ok(if is_in_force { Some(end) } else { last })
}

/// Whether a lowering waits for the marks, and no reel with older rows will be put any more.
fn may_scrub_for_good(catalog: &Catalog) -> bool {
    catalog.is_undoing(ANY_VALUE) && catalog.have_members_descended() && !catalog.has_reels_to_lower()
}

/// Takes the rows of a database's final deletions, and of the `lapsed` ones, out of its reels from before the entry `last`.
async fn scrub_reels(
    keeper: &Keeper,
    catalog: &Arc<Catalog>,
    (database, last): (DatabaseId, Sequence),
    lapsed: &[(TableId, RowDelete)],
) -> Result<(), Error> {
    for listed in keeper.bucket.segments().list(&keys::reels(database)).await? {
        if let Some((_, Kept::Reel(reel))) = Kept::parse(&listed.key)
            && reel.stamp < last
        {
            scrub_reel(keeper, catalog, database, reel, lapsed).await?;
        }
    }
    Ok(())
}

impl Keeper {
    /// Call this just before the level falls. The log keeps such deletions for good, and 0.8.1 reads it for cursors and for
    /// repairs from a backup. So each is made to refuse where it may meet one.
    pub async fn fence_off_old_deletes(&self) -> Result<(), Error> {
        let (catalog, mut found) = (self.log.current(), Unfenced::default());
        if !catalog.is_undoing(ANY_VALUE) {
            return Ok(());
        }
        let recent = Sequence(catalog.sequence().0.saturating_sub(CURSOR_ENTRIES));
        // Damage in the older entries shuts no way back, and 0.8.1's repair reads no further either.
        for first in [Sequence(1), recent.next()] {
            let mut entries = read_entries(&self.bucket, first.max(found.last.next()), READS_AT_ONCE).boxed();
            while let Some(entry) = entries.next().await {
                match entry {
                    Err(LogError::Halted(_)) if found.last < recent && first <= recent => break,
                    entry => found.take(&entry?, recent)?,
                }
                tokio::task::consume_budget().await;
            }
        }
        // That feed gives all that lies before a fence, and would not withhold their rows. None can be taken back by now.
        for &database in &found.for_feeds {
            let standing = found.deletes.standing(database).iter();
            let lapsed = Vec::from_iter(
                standing.filter(|it| it.1.rows.takes_any_value() && !catalog.keeps(it.1.sequence)).cloned(),
            );
            if let Some(last) = lapsed.iter().map(|it| it.1.sequence).max() {
                scrub_reels(self, &catalog, (database, last), &lapsed).await?;
            }
        }
        let exists = |it: &DatabaseId| catalog.database(*it).is_some();
        let of_feeds = found.for_feeds.into_iter().filter(exists).map(AnyValueMark::fence);
        let of_repairs = found.for_repairs.into_iter().find(exists).filter(|_| !found.bars_repairs);
        for change in Vec::from_iter(of_feeds.chain(of_repairs.map(AnyValueMark::bar))) {
            self.log.commit(change).await?;
        }
        Ok(())
    }
}

/// The databases whose deletions 0.8.1 could misread, by the entries so far.
#[derive(Default)]
struct Unfenced {
    last: Sequence,
    /// Whether it could read a backup from this time or an earlier one.
    was_lower: bool,
    bars_repairs: bool,
    /// Those that a cursor can reach.
    deletes: PastDeletes,
    for_feeds: BTreeSet<DatabaseId>,
    for_repairs: BTreeSet<DatabaseId>,
}

impl Unfenced {
    /// No cursor reaches back beyond the entry `recent`.
    fn take(&mut self, entry: &Entry, recent: Sequence) -> Result<(), Error> {
        self.last = entry.sequence;
        self.was_lower |= entry.level < ANY_VALUE.level();
        self.bars_repairs |= AnyValueMark::is_barred_in(entry);
        AnyValueMark::fenced_in(entry).for_each(|it| _ = self.for_feeds.remove(&it));
        for database in AnyValueMark::ordered_in(entry) {
            self.for_feeds.extend((entry.sequence > recent).then_some(database));
            self.for_repairs.extend(self.was_lower.then_some(database));
        }
        if entry.sequence > recent {
            self.deletes.take(entry)?;
        }
        Ok(())
    }
}
