//! What the catalog shows of the rows that a lowering gives up.

use std::sync::Arc;

use windlass_base::{HashMap, Level};

use super::{Descent, Left};
use crate::asset::name_defined_by;
use crate::records::{self, RecordType, TYPES, UNDOING, Undo};
use crate::{Attachments, Catalog, PinKind, RecordId, Rollup, Token};

impl Catalog {
    /// What an operator must clear before the level can fall to `to`, each with the step that does so.
    pub fn obstacles(&self, to: Level) -> Vec<String> {
        self.rows_above(to).flat_map(|(row, undo)| self.obstacles_of(row, undo)).collect()
    }

    /// What the lowering that is under way still waits for, by the catalog and by the members' reports.
    pub fn left_to_undo(&self) -> Vec<Left> {
        let Some(descent) = self.descent() else { return Vec::new() };
        let of_rows = self.rows_above(descent.to).flat_map(|(row, undo)| self.left_of(row.id, undo));
        // An older release could not replay the catalog of the state that one brings back.
        let grafts = Left::counted(
            "restores and undeletes",
            self.grafts().filter(|_| descent.to >= records::GRAFT.level()).count(),
        );
        Left::total(
            self.left_by_reports().into_iter().chain([self.left_of_streams(&descent), grafts]).chain(of_rows),
        )
    }

    /// Whether every member has finished what it began before the lowering, and the slots from then are trimmed.
    pub fn have_members_descended(&self) -> bool {
        let left =
            |descent| Left::total(self.left_by_reports().into_iter().chain([self.left_of_streams(descent)]));
        self.descent().as_ref().is_some_and(|descent| left(descent).is_empty())
    }

    /// A row whose state is no setting of its own gets an arm here.
    fn obstacles_of(&self, &RecordType { id, feature, .. }: &RecordType, undo: Undo) -> Vec<String> {
        match (id, undo) {
            (records::SETTLEMENT, _) => self.rollups_sealed_early().collect(),
            (records::SEAM, _) => self.divided_buckets().collect(),
            (records::TOKEN_LIMIT, Undo::Clearing(step)) => {
                let obstacle =
                    |it: Token| format!("the token '{}' has a limit, which {step} clears", it.name);
                self.limited_tokens().map(obstacle).collect()
            }
            (records::GROUP, Undo::Clearing(step)) => self
                .groups()
                .map(|it| format!("there is a group '{}', which {step} clears", it.name))
                .collect(),
            (_, Undo::Clearing(step)) => self.settings_in_the_way(id, feature, step),
            (_, Undo::Never) => vec![format!("{feature} cannot be undone")],
            (_, Undo::Nothing | Undo::Waiting | Undo::Rewriting) => Vec::new(),
        }
    }

    /// The same goes here. It must come to nothing without an operator, once the members have heard.
    fn left_of(&self, row: RecordId, undo: Undo) -> Vec<Left> {
        match (row, undo) {
            (records::PIN, _) => {
                vec![Left::counted("backups that are being taken", self.copy_pins().count())]
            }
            (records::FOLLOWERS, _) => {
                let pins = self.pins().filter(|pin| pin.kind == PinKind::Follower);
                vec![Left::counted("followers", pins.count())]
            }
            (records::PARTITION, _) => {
                let keyed = self.databases().filter(|database| !database.order().groups().is_empty());
                vec![Left::counted("databases that are cut by a tag", keyed.count())]
            }
            // That pass begins only when nothing of the members' is left.
            (records::DENSE_ROWS, _) => {
                let is_due = self.has_reels_to_lower() && self.have_members_descended();
                vec![Left::counted("passes over the past's rows", usize::from(is_due))]
            }
            (_, Undo::Waiting | Undo::Rewriting) => {
                let settings = self.settings().flat_map(|settings| settings.of_type(row));
                vec![Left::of(row, settings.count() as u64, 0)]
            }
            (_, Undo::Nothing | Undo::Clearing(_) | Undo::Never) => Vec::new(),
        }
    }

    /// Older releases would destroy the raw rows of their last final bucket.
    fn rollups_sealed_early(&self) -> impl Iterator<Item = String> {
        self.databases().flat_map(|database| {
            database.rollups().iter().filter(|it| it.is_sealed_early()).map(|rollup| {
                format!(
                    "the restored database '{}' has a bucket of the rollup '{}' that `retain --now` has erased in part, \
                     which `windlass rollup drop --now` clears, as does a retention that the whole bucket has passed",
                    database.name, rollup.terms.name
                )
            })
        })
    }

    /// Older releases would compute them from the raw rows that are left.
    fn divided_buckets(&self) -> impl Iterator<Item = String> {
        self.databases().flat_map(move |database| {
            let is_open = move |it: &&Arc<Rollup>| it.seams().iter().any(|seam| !self.is_past_seam(database, it, seam));
            database.rollups().iter().filter(is_open).map(|rollup| {
                format!(
                    "'{}' has a bucket of the rollup '{}' that `retain --now` has erased in part, which clears by itself \
                     once a retention has passed the whole bucket, or with `windlass rollup drop --now`",
                    database.name, rollup.terms.name
                )
            })
        })
    }

    fn rows_above(&self, to: Level) -> impl Iterator<Item = (&'static RecordType, Undo)> {
        let undo = |id| UNDOING.iter().find(|(row, _)| *row == id).map_or(Undo::Never, |&(_, undo)| undo);
        let given_up = TYPES.iter().filter(move |row| to < row.id.level() && row.id.level() <= self.level);
        given_up.map(move |row| (row, undo(row.id)))
    }

    /// Slots do not say in the catalog which form they have, so all from before the lowering must go.
    fn left_of_streams(&self, descent: &Descent) -> Left {
        let holding = self
            .streams()
            .filter(|stream| descent.end_of_newer_slots(stream).is_none_or(|end| stream.floor < end));
        Left::counted("streams with rows to flush", holding.count())
    }

    /// A shard that has moved since its owner's report may have come from a member that had not finished with it.
    fn left_by_reports(&self) -> Vec<Left> {
        let of_member = |id| Some((id, self.descent_report(id)?));
        let reports: Vec<_> = self.members().filter_map(|it| of_member(it.incarnation)).collect();
        let as_of: HashMap<_, _> = reports.iter().map(|(member, report)| (*member, report.as_of.0)).collect();
        let unreported = self.shards().filter(|shard| {
            shard.owner.and_then(|owner| as_of.get(&owner)).is_none_or(|&as_of| as_of < shard.epoch.0)
        });
        let silent = self.members().filter(|it| !as_of.contains_key(&it.incarnation));
        let missing = [
            Left::counted("nodes that have not reported", silent.count()),
            Left::counted("shards that have not been reported on", unreported.count()),
        ];
        missing.into_iter().chain(reports.into_iter().flat_map(|(_, report)| report.left)).collect()
    }

    /// Those of the cluster, and of each database. A setting on a table is listed in its database too.
    fn settings(&self) -> impl Iterator<Item = &Attachments> {
        [&self.attachments].into_iter().chain(self.databases().map(|it| &it.attachments))
    }

    fn settings_in_the_way(&self, row: RecordId, feature: &str, step: &str) -> Vec<String> {
        let holders = [None].into_iter().chain(self.databases().map(Some));
        let using =
            holders.zip(self.settings()).filter(|(_, settings)| settings.of_type(row).next().is_some());
        let mut found = Vec::new();
        for (database, settings) in using {
            let (holder, step) = match database {
                None => ("the cluster".into(), step),
                Some(it) if it.is_hidden() => {
                    (format!("the dropped database '{}'", it.name), "`windlass database drop --now`")
                }
                Some(it) => (format!("'{}'", it.name), step),
            };
            let names = settings.of_type(row).filter_map(|record| match row {
                records::QUERY_ROLE => str::from_utf8(&record.key).ok(),
                _ => name_defined_by(record),
            });
            let mut each: Vec<_> = names.map(|name| format!("{feature} '{name}'")).collect();
            each.extend(each.is_empty().then(|| feature.into()));
            found.extend(each.into_iter().map(|what| format!("{holder} has {what}, which {step} clears")));
        }
        found
    }
}
