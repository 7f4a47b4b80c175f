//! Finding what a backup has of a lost segment's points.
//!
//! Since the backup, its segments have been merged and rewritten, and nothing records into which. So each point is judged
//! by its values. The backup's last value is recovered unless an intact segment holds that write or a later one. What is
//! recovered is to be listed in the place of the lost segment.
//!
//! | Intact segments have | So |
//! |---|---|
//! | No value | It is recovered |
//! | A value after the lost segment | That stays, as it did before the loss |
//! | The same value, where a deletion may hide it | It is recovered, since it may have been written again after that |
//! | The same value, or one that the backup has not seen overwritten | That is the write itself or a later one, and stays |
//! | An overwritten value, in a segment that the backup lists | It is recovered |
//! | An overwritten value, in a newer segment | That may be the old write, or a new one of the old value: the two are [`Rival`]s |
//!
//! If the backup has gaps, any value in a newer segment may be an overwritten one.
//!
//! Of two rivals the intact one shows if its set bears a *trace* of the backup's segment: any of that segment's points, with
//! a value that no earlier one explains. A merge takes whole segments, so it has then most likely taken this point too.

use std::ops::ControlFlow;

use windlass_base::{ColumnId, ColumnKind, DecodeError, HashSet, Sequence, TableId};
use windlass_batch::SeriesKey;
use windlass_scan::{Datum, TimeRange};

use super::Compaction;
use super::input::Table;
use crate::cells::{Cells, Sheet};
use crate::codec::run::Run;
use crate::rewrite::Rewriter;
use crate::timeline::{Piece, for_each_stretch};
use crate::{Built, Engine, Keep, Segment, SegmentError, SegmentId};

/// The segments that may share points with a lost one. Each list is oldest first.
#[derive(Default)]
pub struct Surroundings {
    /// All that the backup lists, whether or not the shard still does.
    pub backed_up: Vec<Segment>,
    /// Those that the shard lists before the lost one, and after it.
    pub before: Vec<Segment>,
    pub after: Vec<Segment>,
    /// Whether the backup lists one that the shard does not, and which cannot be read whole.
    pub has_gaps: bool,
    /// Those of the backup that are known to have gone into no intact segment, whatever the traces say.
    pub unmerged: Vec<SegmentId>,
}

/// Of two values whose order cannot be known, the one that will not show.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rival {
    pub table: TableId,
    pub tags: Vec<(ColumnId, String)>,
    pub time: i64,
    pub column: ColumnId,
    pub kind: ColumnKind,
    /// The value is in `text` if it is a string.
    pub word: u64,
    pub text: String,
}

pub enum Recovered {
    Segment(Built),
    Rivals(Vec<Rival>),
}

/// Reads the surroundings twice, as a compaction would: first for traces, and then for the points.
pub struct Recovery {
    survey: Option<Compaction>,
    choice: Compaction,
}

impl Engine {
    /// Recovers the points of the `keep` series in `time`, without those that this engine erases.
    pub fn recover(&self, around: Surroundings, keep: Keep, time: TimeRange) -> Recovery {
        let Surroundings { backed_up, before, after, has_gaps, unmerged } = around;
        let (first_intact, first_later) = (backed_up.len(), backed_up.len() + before.len());
        let mut segments = [backed_up, before, after].concat();
        // Nothing of these is written, so they may be newer than the engine's catalog.
        let newest = self.erase.as_ref().map_or(Sequence(0), |it| it.sequence);
        segments[first_intact..].iter_mut().for_each(|it| it.summary.stamp = it.summary.stamp.min(newest));
        let pass = |is_survey| {
            let ids: Vec<_> = segments.iter().map(|it| it.summary.id).collect();
            let is_backed_up = ids.iter().map(|id| ids[..first_intact].contains(id)).collect();
            let is_unmerged = ids.iter().map(|id| unmerged.contains(id)).collect();
            let sources = Sources { ids, is_backed_up, is_unmerged, first_intact, first_later, has_gaps };
            let sieve = Sieve { sources, time, is_survey, traces: HashSet::default(), rivals: Vec::new() };
            let mut compaction = self.compact(segments.clone(), keep.clone());
            if let Ok(state) = &mut compaction.state {
                state.sieve = Some(sieve);
            }
            compaction
        };
        Recovery { survey: Some(pass(true)), choice: pass(false) }
    }
}

impl Recovery {
    pub async fn next(&mut self) -> Result<Option<Recovered>, SegmentError> {
        if let Some(survey) = &mut self.survey {
            survey.next().await?;
            sieve_of(&mut self.choice).traces = std::mem::take(&mut sieve_of(survey).traces);
            self.survey = None;
        }
        loop {
            let step = self.choice.advance().await?;
            if let ControlFlow::Break(Some(built)) = step {
                return Ok(Some(Recovered::Segment(built)));
            }
            let rivals = std::mem::take(&mut sieve_of(&mut self.choice).rivals);
            if !rivals.is_empty() || step.is_break() {
                return Ok((!rivals.is_empty()).then_some(Recovered::Rivals(rivals)));
            }
        }
    }
}

fn sieve_of(pass: &mut Compaction) -> &mut Sieve {
    pass.state.as_mut().ok().and_then(|it| it.sieve.as_mut()).expect("a pass that has not failed has one")
}

/// The surroundings as one list.
struct Sources {
    ids: Vec<SegmentId>,
    is_backed_up: Vec<bool>,
    is_unmerged: Vec<bool>,
    first_intact: usize,
    first_later: usize,
    has_gaps: bool,
}

/// Takes the place of a merge.
pub(super) struct Sieve {
    sources: Sources,
    time: TimeRange,
    is_survey: bool,
    /// An intact set, and the position of a backup's segment.
    traces: HashSet<(u64, usize)>,
    rivals: Vec<Rival>,
}

/// One segment's value of a point.
#[derive(Clone, Copy)]
struct Version<'a> {
    time: i64,
    column: ColumnId,
    source: usize,
    kind: ColumnKind,
    value: Datum<'a>,
    is_erased: bool,
}

/// The values of one column in one chunk.
struct Decoded {
    input: usize,
    column: ColumnId,
    cells: Cells,
    /// The position of its chunk's first row among the times.
    first_row: usize,
}

impl Sieve {
    /// Judges the series that all of `inputs` are at. Each comes with its position among the sources.
    pub fn sift(&mut self, rewriter: &mut Rewriter, inputs: &[(usize, &Table)]) -> Result<(), DecodeError> {
        let (series, mut pieces) = (inputs[0].1.position(), Vec::new());
        let holes = rewriter.erasures.holes(series.1);
        for (input, (_, table)) in inputs.iter().enumerate() {
            for position in table.index.chunks_of(table.series) {
                let chunk = table.index.chunks[position];
                let (time, weight) = (chunk.time.intersect(self.time), table.weight(position));
                rewriter.weight += weight as usize;
                pieces.extend((!time.is_empty()).then_some(Piece { time, weight, place: (input, position) }));
            }
        }
        pieces.sort_by_key(|piece| piece.time.min);
        for_each_stretch(&mut pieces, |stretch, pieces| {
            let (times, decoded) = decode(inputs, pieces)?;
            let (stretch, erasures) = (stretch.intersect(self.time), &rewriter.erasures);
            let mut versions = Vec::new();
            for Decoded { input, column, cells, first_row } in &decoded {
                let ((source, table), column) = (inputs[*input], *column);
                for (index, &row) in cells.rows.iter().enumerate() {
                    let (time, value) = (times[first_row + row as usize], cells.datum(index));
                    let is_erased = time < erasures.keep_from
                        || erasures.is_dropped(column)
                        || holes.removes(table.stamp, time);
                    let version = Version { time, column, source, kind: cells.kind, value, is_erased };
                    versions.extend(stretch.contains(time).then_some(version));
                }
            }
            versions.sort_unstable_by_key(|it| (it.time, it.column, it.source));
            let mut recovered = Vec::new();
            for point in versions.chunk_by(|a, b| (a.time, a.column) == (b.time, b.column)) {
                let (backed_up, intact) =
                    point.split_at(point.partition_point(|it| it.source < self.sources.first_intact));
                match self.is_survey {
                    true => self.note_traces(backed_up, intact),
                    false => recovered.extend(self.choose(series, backed_up, intact)),
                }
            }
            write(rewriter, series, &recovered);
            Ok(())
        })
    }

    fn note_traces(&mut self, backed_up: &[Version], intact: &[Version]) {
        for held in intact.iter().filter(|it| !self.sources.is_backed_up[it.source]) {
            for version in backed_up {
                if !version.is_erased && !self.sources.is_unmerged[version.source] {
                    self.traces.insert((self.sources.ids[held.source].set, version.source));
                }
                if version.value == held.value {
                    break;
                }
            }
        }
    }

    /// The version to recover, if any.
    fn choose<'a>(
        &mut self,
        (table, series): (TableId, &[u8]),
        backed_up: &[Version<'a>],
        intact: &[Version<'a>],
    ) -> Option<Version<'a>> {
        let Sources { ids, is_backed_up, first_later, has_gaps, .. } = &self.sources;
        let (&last, overwritten) = backed_up.split_last().filter(|(last, _)| !last.is_erased)?;
        let Some(&shown) = intact.last() else { return Some(last) };
        let may_be_older = |it: &Version| {
            let is_from_gap = *has_gaps && !is_backed_up[it.source];
            ids[it.source] != ids[last.source]
                && (is_from_gap || overwritten.iter().any(|old| old.value == it.value))
        };
        if shown.source >= *first_later || ids[shown.source] == ids[last.source] {
            return None;
        }
        if shown.value == last.value {
            return shown.is_erased.then_some(last);
        }
        if !intact.iter().all(may_be_older) {
            return None;
        }
        if is_backed_up[shown.source] {
            return Some(last);
        }
        let was_merged = intact.iter().any(|it| self.traces.contains(&(ids[it.source].set, last.source)));
        let Version { time, column, kind, value, .. } = if was_merged { last } else { shown };
        let (word, text) = match value {
            Datum::Word(word) => (word, String::new()),
            Datum::Text(text) => (0, text.to_owned()),
            Datum::Null => unreachable!("a version has a value"),
        };
        let tags = SeriesKey::tags(series).map(|(tag, value)| (tag, value.to_owned())).collect();
        self.rivals.push(Rival { table, tags, time, column, kind, word, text });
        (!was_merged).then_some(last)
    }
}

/// The times of all the pieces' chunks, one after another, and their values.
fn decode(
    inputs: &[(usize, &Table)],
    pieces: &[Piece<(usize, usize)>],
) -> Result<(Vec<i64>, Vec<Decoded>), DecodeError> {
    let (mut times, mut decoded) = (Vec::new(), Vec::new());
    for &Piece { place: (input, position), .. } in pieces {
        let (table, first_row) = (inputs[input].1, times.len());
        let chunk = table.index.chunks[position];
        chunk.times(table.times(position), &mut times)?;
        for (column, kind, bytes, _) in table.runs(position) {
            let mut cells = Cells::new(kind);
            Run { bytes, rows: chunk.rows.into() }.decode(0..chunk.rows.into(), &mut cells)?;
            decoded.push(Decoded { input, column, cells, first_row });
        }
    }
    Ok((times, decoded))
}

/// `points` are sorted by time.
fn write(rewriter: &mut Rewriter, (table, key): (TableId, &[u8]), points: &[Version]) {
    let (mut times, mut sheet) = (Vec::new(), Sheet::default());
    for row in points.chunk_by(|a, b| a.time == b.time) {
        for point in row {
            let cells = sheet.column(point.column, point.kind);
            let word = match point.value {
                Datum::Word(word) => word,
                Datum::Text(text) => cells.texts.push(text),
                Datum::Null => unreachable!("a version has a value"),
            };
            cells.rows.push(times.len() as u32);
            cells.words.push(word);
        }
        times.push(row[0].time);
    }
    if !times.is_empty() {
        rewriter.writers[1].write(table, key, &times, &sheet, 0..times.len());
    }
}
