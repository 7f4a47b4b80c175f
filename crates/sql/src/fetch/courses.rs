//! Making a [`Piece`] of each group's points, from figures that owners of every release and stored rollups give alike.
//!
//! Those figures know nothing of dips, steps or gaps. But they often leave only one answer: a counter that never fell, a
//! state that never changed, a time too short for a gap. A group that they leave open is asked for again in narrower
//! buckets, and what is still open then is read point by point. So the answer is always that of the points, and little
//! is read where little happened.

use std::collections::BTreeSet;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use windlass_base::{ColumnId, ColumnKind};
use windlass_scan::{
    Aggregate, Column, Datum, Frame, Function, Groups, Literal, Output, Predicate, Scan, Stretch, Test,
    TimeBucket, TimeRange, Vector, as_float,
};

use super::Fetch;
use super::merge::{Made, merge};
use crate::courses::{Course, Measure, Piece, Point, Rule, Want, end_of, sort};
use crate::rollup::needs_expired_rows;
use crate::session::{Session, unsettled};
use crate::{Result, guard, overlapping_series};

/// An open group is cut into buckets of about this many points, if that makes several.
const POINTS_PER_BUCKET: u64 = 512;
/// Or into buckets that no gap fits into, if those hold this many.
const FEWEST_POINTS: u64 = 16;
/// It is cut into about this many at most, which may be cut again.
const MAX_BUCKETS: u64 = 4096;
/// One scan is for about this many points or buckets at most, of this many groups of tags.
const POINTS_PER_SCAN: u64 = 1 << 17;
const BUCKETS_PER_SCAN: u64 = 1 << 13;
const DEVICES_PER_SCAN: usize = 256;
const SCANS_AT_ONCE: usize = 4;
/// Starting a scan costs about as much as reading this many points.
const SCAN_COST: f64 = 10_000.0;

/// A value whose course is wanted.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Followed {
    pub want: Want,
    pub column: Column,
    /// With this, the value is 1 where the column passes it and 0 where it does not.
    pub state: Option<Predicate>,
    /// Whether owners make the pieces themselves. Only series that overlap in time then leave a group open.
    pub in_pieces: bool,
}

/// What the figures say of one group.
enum Finding {
    Settled(Option<Piece>),
    Open(Open),
}

struct Open {
    row: usize,
    /// From its first point to its last.
    time: TimeRange,
    count: u64,
}

impl Open {
    fn nanos(&self) -> u64 {
        self.time.max.abs_diff(self.time.min)
    }
}

impl Followed {
    /// The figures that owners are asked for. They are read by position.
    pub fn aggregates(&self) -> Vec<Aggregate> {
        use Function::{Count, First, Last, Max, Min};
        let of = |function| Aggregate::Of(function, self.column);
        let course = Aggregate::Course { column: self.column, by_point: false };
        match self.want {
            Want::End { last } => vec![of(if last { Last } else { First })],
            Want::Course(_, measure) if self.in_pieces => {
                vec![of(Count), Aggregate::Pieces(self.column, measure)]
            }
            Want::Course(_, Measure { rule: Rule::Line, .. }) => vec![of(Count), course],
            Want::Course(_, Measure { rule: Rule::Rise, .. }) => vec![of(Count), course, of(Min), of(Max)],
            Want::Course(_, Measure { rule: Rule::Step, .. }) => {
                [Count, First, Last, Min, Max].map(of).into()
            }
        }
    }

    /// For each of [`Self::aggregates`], the vectors from its own on, in a `frame` of an output that has `all`.
    fn vectors<'f>(&self, all: &[Aggregate], frame: &'f Frame) -> Vec<&'f [Vector]> {
        let from_own = |wanted: Aggregate| {
            let later: usize = all.iter().skip_while(|it| **it != wanted).map(Aggregate::vectors).sum();
            &frame.vectors[frame.vectors.len() - later..]
        };
        self.aggregates().into_iter().map(from_own).collect()
    }

    fn value(&self, stored: Datum) -> Option<f64> {
        match (stored, &self.state) {
            (Datum::Null, _) => None,
            (_, Some(state)) => Some(u8::from(state.accepts(&|_| stored)).into()),
            (Datum::Word(word), None) => Some(as_float(self.column.kind, word)),
            (Datum::Text(_), None) => None,
        }
    }

    /// From a vector of values and one of their times.
    fn point(&self, vectors: &[Vector], row: usize) -> Option<Point> {
        Some((vectors[1].words[row] as i64, self.value(vectors[0].get(row))?))
    }
}

/// Fails if two `series` that have one of the `slots` both have its first or last point, and so are two devices.
pub(super) fn check_ends(
    all: &[Followed],
    aggregates: &[Aggregate],
    series: &Frame,
    slots: &[usize],
) -> Result<()> {
    for followed in all {
        let Want::End { last } = followed.want else { continue };
        let vectors = followed.vectors(aggregates, series)[0];
        let mut points: Vec<_> =
            (0..series.len()).filter_map(|row| Some((slots[row], followed.point(vectors, row)?))).collect();
        points.sort_by_key(|point| point.0);
        for group in points.chunk_by(|one, next| one.0 == next.0) {
            end_of(group.iter().map(|point| point.1).collect(), last)?;
        }
    }
    Ok(())
}

/// Adds a vector to the `merged` result of `fetch` for each value that it follows, that of the first at the very end.
pub(super) async fn add_pieces(fetch: &Fetch, merged: &mut Frame, session: &Session) -> Result<()> {
    let Output::Aggregate { group_by, bucket, aggregates } = &fetch.scan.output else { return Ok(()) };
    let mut added = Vec::new();
    for followed in fetch.followed.iter().rev() {
        let pieces = match followed.want {
            Want::End { .. } => {
                let vectors = followed.vectors(aggregates, merged)[0];
                (0..merged.len()).map(|row| followed.point(vectors, row).map(Piece::of_point)).collect()
            }
            Want::Course(course, measure) => {
                let unit = fetch.scan.rollup.map(|id| {
                    let catalog = session.view.catalog();
                    let mut rollups = catalog.database(fetch.table.database)?.rollups_of(fetch.table.id);
                    rollups.find(|rollup| rollup.id == id).map(|rollup| rollup.width())
                });
                let unit = unit.map(|width| width.ok_or_else(unsettled)).transpose()?;
                let settler = Settler { fetch, session, followed, course, measure, tags: group_by, unit };
                settler.pieces(merged, aggregates, *bucket, (0..merged.len()).collect()).await?
            }
        };
        let (mut vector, mut text) = (Vector::new(ColumnKind::String), String::new());
        for piece in pieces {
            text.clear();
            piece.into_iter().for_each(|piece| piece.put(&mut text));
            vector.push(Datum::Text(&text));
        }
        added.push(vector);
    }
    merged.vectors.extend(added);
    Ok(())
}

struct Settler<'a> {
    fetch: &'a Fetch,
    session: &'a Session,
    followed: &'a Followed,
    course: Course,
    measure: Measure,
    tags: &'a [ColumnId],
    /// The width of the buckets of the rollup that is read, if one is.
    unit: Option<i64>,
}

/// Open groups that one scan is for.
struct Batch {
    groups: Vec<Open>,
    time: TimeRange,
    /// Their tags and buckets.
    keys: Frame,
}

impl Settler<'_> {
    /// For each row of `frame`, the piece of its points if it is among `rows`.
    fn pieces<'s>(
        &'s self,
        frame: &'s Frame,
        aggregates: &'s [Aggregate],
        bucket: Option<TimeBucket>,
        rows: Vec<usize>,
    ) -> BoxFuture<'s, Result<Vec<Option<Piece>>>> {
        let settling = async move {
            let (vectors, mut pieces, mut open) =
                (self.followed.vectors(aggregates, frame), vec![None; frame.len()], Vec::new());
            for row in rows {
                match self.read(&vectors, row)? {
                    Finding::Settled(piece) => pieces[row] = piece,
                    Finding::Open(group) => open.push(group),
                }
            }
            let (mut large, mut small): (Vec<_>, Vec<_>) =
                open.into_iter().partition(|it| self.target(it).is_some());
            let narrower = self.narrower(&large, bucket);
            let mut batches = Vec::new();
            match narrower {
                Some(TimeBucket { width, .. }) => {
                    let buckets = |it: &Open| (it.nanos() / width.unsigned_abs() + 1).min(it.count);
                    let cut = self.batches(frame, large, &buckets, BUCKETS_PER_SCAN);
                    batches.extend(cut.into_iter().map(|batch| (batch, narrower)));
                }
                None => small.append(&mut large),
            }
            let whole = self.batches(frame, small, &|it| it.count, POINTS_PER_SCAN);
            batches.extend(whole.into_iter().map(|batch| (batch, None)));
            let settle = |(batch, narrower): (Batch, Option<TimeBucket>)| async move {
                let found = match narrower {
                    Some(narrower) => self.by_buckets(&batch, bucket, narrower).await?,
                    None => self.by_points(&batch, bucket).await?,
                };
                Result::<_>::Ok((batch, found))
            };
            // Those that cut again run several scans themselves.
            let at_once = if narrower.is_some() { 2 } else { SCANS_AT_ONCE };
            let mut settled = stream::iter(batches).map(settle).buffer_unordered(at_once).boxed();
            while let Some((batch, found)) = settled.try_next().await? {
                batch.groups.iter().zip(found).for_each(|(group, piece)| pieces[group.row] = piece);
            }
            Ok(pieces)
        };
        settling.boxed()
    }

    /// `vectors` are those of [`Followed::aggregates`].
    fn read(&self, vectors: &[&[Vector]], row: usize) -> Result<Finding> {
        let (Self { followed, measure, .. }, count) = (self, vectors[0][0].words[row]);
        if followed.in_pieces {
            let Datum::Text(text) = vectors[1][0].get(row) else { return Ok(Finding::Settled(None)) };
            let mut pieces = Vec::from_iter(Piece::list(text));
            pieces.sort_by_key(|piece| piece.first.0);
            if pieces.is_sorted_by(|earlier, later| earlier.last.0 < later.first.0) {
                return Ok(Finding::Settled(
                    pieces.into_iter().reduce(|piece, next| measure.then(piece, next)),
                ));
            }
            let spans = pieces.iter().map(|it| TimeRange { min: it.first.0, max: it.last.0 });
            let open = Open { row, time: spans.fold(TimeRange::EMPTY, TimeRange::union), count };
            let may_be_apart = count <= open.nanos().saturating_add(1)
                && pieces.is_sorted_by(|earlier, later| earlier.first.0 < later.first.0);
            return may_be_apart
                .then_some(Finding::Open(open))
                .ok_or_else(|| overlapping_series(self.course.name()));
        }
        let (first, last, amount) = if measure.rule == Rule::Step {
            let [first, last] = [1, 2].map(|at| followed.point(vectors[at], row));
            let Some((first, last)) = first.zip(last) else { return Ok(Finding::Settled(None)) };
            let is_constant = vectors[3][0].get(row) == vectors[4][0].get(row);
            (first, last, is_constant.then(|| measure.part(first, last, [first.0, last.0])))
        } else {
            let Datum::Text(text) = vectors[1][0].get(row) else { return Ok(Finding::Settled(None)) };
            let mut stretches = Vec::from_iter(Stretch::from_text(text));
            let whole = Stretch::join(&mut stretches);
            let Some(last) = stretches.iter().map(|it| it.last).max_by_key(|point| point.0) else {
                return Ok(Finding::Settled(None));
            };
            if !stretches.is_sorted_by(|earlier, later| earlier.first.0 < later.first.0) {
                return Err(overlapping_series(self.course.name()));
            }
            let extreme = |at: usize| followed.value(vectors[at][0].get(row));
            let amount = whole.ok().flatten().and_then(|whole| match measure.rule {
                Rule::Rise => Piece::rise_of(whole, extreme(2)?, extreme(3)?),
                _ => Some(whole.area),
            });
            (stretches[0].first, last, amount)
        };
        let open = Open { row, time: TimeRange { min: first.0, max: last.0 }, count };
        Ok(match amount {
            _ if count > open.nanos().saturating_add(1) => {
                return Err(overlapping_series(self.course.name()));
            }
            _ if count <= 2 => Finding::Settled(measure.of_points(&[first, last][..count as usize])),
            Some(amount) if measure.bridges(open.nanos()) => {
                Finding::Settled(Some(Piece::unbroken(first, last, amount)))
            }
            _ => Finding::Open(open),
        })
    }

    /// How wide the buckets should be that a group is cut into, unless it is better read whole.
    fn target(&self, group: &Open) -> Option<u64> {
        let spacing = group.nanos().div_ceil(group.count);
        let by_gaps =
            self.measure.max_gap.filter(|&gap| gap < group.nanos() && gap / FEWEST_POINTS >= spacing);
        let by_count = (group.count >= 4 * POINTS_PER_BUCKET).then(|| spacing * POINTS_PER_BUCKET);
        // The points of a rollup may be gone, so its own buckets come first.
        self.unit.map(i64::unsigned_abs).or(by_gaps).or(by_count)
    }

    /// Buckets for all of `groups` that make up the wider ones.
    fn narrower(&self, groups: &[Open], wider: Option<TimeBucket>) -> Option<TimeBucket> {
        let (unit, longest) = (self.unit.unwrap_or(1).unsigned_abs(), groups.iter().map(Open::nanos).max()?);
        let target = groups.iter().filter_map(|group| self.target(group)).min()?;
        let Some(wider) = wider else {
            let units = (target.max(longest / MAX_BUCKETS) / unit).max(1);
            return Some(TimeBucket { width: i64::try_from(unit << units.ilog2()).ok()?, origin: 0 });
        };
        let (width, units) = (wider.width.unsigned_abs(), wider.width.unsigned_abs() / unit);
        let fewest = width.div_ceil(target).clamp(2, MAX_BUCKETS);
        let parts = (fewest..=4 * fewest).chain((2..fewest).rev()).find(|parts| units % parts == 0);
        let parts = parts.or(self.unit.map(|_| units)).filter(|&parts| parts > 1)?;
        Some(TimeBucket { width: (width / parts) as i64, ..wider })
    }

    /// Puts together groups that are close, so that their scan reads little else, up to a `weight` of `most`.
    fn batches(
        &self,
        frame: &Frame,
        groups: Vec<Open>,
        weight: &dyn Fn(&Open) -> u64,
        most: u64,
    ) -> Vec<Batch> {
        let keys_of = |groups: &[Open]| {
            let mut keys = Frame::new(self.tags.iter().map(|_| ColumnKind::Tag));
            keys.extend_from(frame, groups.iter().map(|group| group.row));
            keys
        };
        let mut keys = keys_of(&groups);
        keys.time.fill(0);
        let mut groups: Vec<_> =
            Groups::new(self.tags.len(), &[]).slots_of(&keys).into_iter().zip(groups).collect();
        groups.sort_by_key(|(device, group)| (device / DEVICES_PER_SCAN, group.time.min));

        let (mut batches, mut groups) = (Vec::new(), groups.into_iter().peekable());
        while let Some(&(first, _)) = groups.peek() {
            let (mut taken, mut devices, mut time) = (Vec::new(), BTreeSet::new(), TimeRange::EMPTY);
            let (mut weights, mut points, mut nanos) = (0, 0.0, 0.0);
            while let Some((device, group)) = groups.next_if(|(device, next)| {
                let (hull, listed) =
                    (time.union(next.time), devices.len() + usize::from(!devices.contains(device)));
                let read = listed as f64 * hull.max.abs_diff(hull.min) as f64 * points / nanos;
                taken.is_empty()
                    || device / DEVICES_PER_SCAN == first / DEVICES_PER_SCAN
                        && weights + weight(next) <= most
                        && read <= 2.0 * (points + next.count as f64) + SCAN_COST * taken.len() as f64
            }) {
                devices.insert(device);
                (weights, time) = (weights + weight(&group), time.union(group.time));
                (points, nanos) = (points + group.count as f64, nanos + group.nanos() as f64);
                taken.push(group);
            }
            batches.push(Batch { keys: keys_of(&taken), groups: taken, time });
        }
        batches
    }

    /// The fetch's scan, of the tags of `batch` only.
    fn scan(&self, batch: &Batch, time: TimeRange, output: Output) -> Scan {
        let mut scan = Scan { time: time.intersect(self.fetch.scan.time), output, ..self.fetch.scan.clone() };
        for (&tag, vector) in self.tags.iter().zip(&batch.keys.vectors) {
            let values =
                BTreeSet::from_iter(vector.texts.iter()).into_iter().map(|it| Literal::Text(it.into()));
            let listed = (!vector.texts.is_empty()).then(|| Test::In(values.collect()));
            let tests = listed.into_iter().chain(vector.valid.contains(&false).then_some(Test::IsNull));
            let mut tests: Vec<_> = tests.map(|test| Predicate::Test(Column::tag(tag), test)).collect();
            scan.filters.push(if tests.len() == 1 { tests.remove(0) } else { Predicate::Or(tests) });
        }
        scan
    }

    /// Gives, for each row of a frame that begins with the tags, the position of its group in `batch`. That is past the
    /// end for any other group.
    fn finder(
        &self,
        batch: &Batch,
        bucket: Option<TimeBucket>,
    ) -> impl FnMut(&mut Frame) -> Vec<usize> + use<> {
        let mut groups = Groups::new(self.tags.len(), &[]);
        groups.slots_of(&batch.keys);
        move |frame| {
            let mut current = TimeRange::EMPTY;
            let start = |&time: &i64| {
                if !current.contains(time) {
                    current = bucket.map_or(TimeRange::ALL, |bucket| bucket.containing(time));
                }
                bucket.map_or(0, |_| current.min)
            };
            let starts = frame.time.iter().map(start).collect();
            let times = std::mem::replace(&mut frame.time, starts);
            let found = groups.slots_of(frame);
            frame.time = times;
            found
        }
    }

    async fn by_buckets(
        &self,
        batch: &Batch,
        wider: Option<TimeBucket>,
        narrower: TimeBucket,
    ) -> Result<Vec<Option<Piece>>> {
        let aggregates = self.followed.aggregates();
        let output = Output::Aggregate {
            group_by: self.tags.into(),
            bucket: Some(narrower),
            aggregates: aggregates.clone(),
        };
        let time = narrower.containing(batch.time.min).union(narrower.containing(batch.time.max));
        let scan = self.scan(batch, time, output);
        let frames = self.session.scan_alike(&self.fetch.table, &scan).await?;
        let mut frame = merge(frames, Made::Merged, &scan.output).await?;
        let owners = self.finder(batch, wider)(&mut frame);
        let mut rows: Vec<_> = (0..frame.len()).filter(|&row| owners[row] < batch.groups.len()).collect();
        let parts = self.pieces(&frame, &aggregates, Some(narrower), rows.clone()).await?;
        rows.sort_by_key(|&row| frame.time[row]);
        let mut pieces = vec![None; batch.groups.len()];
        for (row, part) in rows.into_iter().filter_map(|row| Some((row, parts[row]?))) {
            let whole = &mut pieces[owners[row]];
            *whole = Some(whole.map_or(part, |so_far| self.measure.then(so_far, part)));
        }
        Ok(pieces)
    }

    async fn by_points(&self, batch: &Batch, bucket: Option<TimeBucket>) -> Result<Vec<Option<Piece>>> {
        let mut columns: Vec<_> = self.tags.iter().copied().map(Column::tag).collect();
        let values = columns.iter().position(|it| *it == self.followed.column).unwrap_or(columns.len());
        columns.extend((values == columns.len()).then_some(self.followed.column));
        let scan = Scan { rollup: None, ..self.scan(batch, batch.time, Output::Rows(columns)) };
        let (mut frames, mut find) =
            (self.session.scan_alike(&self.fetch.table, &scan).await?, self.finder(batch, bucket));
        let mut points = vec![Vec::new(); batch.groups.len()];
        while let Some(mut frame) = frames.try_next().await? {
            guard::claim(frame.len() * size_of::<Point>())?;
            for (row, group) in find(&mut frame).into_iter().enumerate() {
                if let Some(points) = points.get_mut(group) {
                    points.extend(
                        self.followed.value(frame.vectors[values].get(row)).map(|it| (frame.time[row], it)),
                    );
                }
            }
            crate::pool::give_way().await;
        }
        let piece = |(group, mut points): (&Open, Vec<Point>)| {
            sort(&mut points, self.course.name())?;
            let are_all = points.len() as u64 >= group.count && points[0].0 <= group.time.min;
            match self.unit {
                Some(_) if !are_all => Err(needs_expired_rows(self.course, self.measure, group.time.min)),
                _ => Ok(self.measure.of_points(&points)),
            }
        };
        batch.groups.iter().zip(points).map(piece).collect()
    }
}
