//! Cutting a body into one text for each home, with no schema.
//!
//! A line's home follows from its table and the partition's tag. So all the lines of a series stay in one text, in their order.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use flate2::Compression;
use flate2::write::GzEncoder;
use memchr::{memchr, memchr2};
use windlass_base::StreamId;
use windlass_catalog::{Catalog, Database, Directory, Shard};
use windlass_line::{Line, first_line, next_line, skip_whole_line};

/// A shorter text takes one packet as it is.
const GZIPPED_FROM_BYTES: usize = 1 << 10;

/// Some lines of a body, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Lines(Vec<Range<usize>>);

pub(super) struct Cut {
    pub homes: BTreeMap<StreamId, Lines>,
    pub tables: usize,
}

impl Lines {
    /// All of them. `None` if one could read differently before other lines than it does here, as with a stray quote.
    pub fn of(body: &[u8]) -> Option<Self> {
        let (mut lines, mut next) = (Vec::new(), first_line(body));
        while let Some(start) = next {
            let end = match memchr(b'\n', &body[start..]) {
                Some(newline) => skip_whole_line(&body[..=start + newline], start)?,
                None => body.len(),
            };
            lines.push(start..end);
            next = next_line(body, end);
        }
        Some(Self(lines))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn starts(&self) -> Vec<usize> {
        self.0.iter().map(|line| line.start).collect()
    }

    /// Adds other lines of the same body.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by_key(|line| line.start);
    }

    /// `starts` are in order.
    pub fn remove(&mut self, starts: &[usize]) {
        self.0.retain(|line| starts.binary_search(&line.start).is_err());
    }

    /// These lines alone, and whether they are gzipped.
    pub fn pack(&self, body: &[u8]) -> (Vec<u8>, bool) {
        let text = self.0.iter().map(|line| &body[line.clone()]).collect::<Vec<_>>().concat();
        if text.len() < GZIPPED_FROM_BYTES {
            return (text, false);
        }
        let mut gzipped = GzEncoder::new(Vec::with_capacity(text.len() / 2), Compression::fast());
        (gzipped.write_all(&text).and_then(|()| gzipped.finish()).expect("memory takes any write"), true)
    }

    /// From where a line starts in the text of [`Self::pack`] to where it starts in the body.
    pub fn places(&self) -> BTreeMap<usize, usize> {
        let place = |at: &mut usize, line: &Range<usize>| {
            *at += line.len();
            Some((*at - line.len(), line.start))
        };
        self.0.iter().scan(0, place).collect()
    }

    /// A body that has only these lines. The others are blank, so every offset stays.
    pub fn in_place(&self, body: &[u8]) -> Vec<u8> {
        let mut rest = vec![b'\n'; body.len()];
        self.0.iter().for_each(|line| rest[line.clone()].copy_from_slice(&body[line.clone()]));
        rest
    }

    /// `None` if only its row can tell some line's home: its table is new, say, or is divided by whole series.
    pub fn cut(
        &self,
        body: &[u8],
        catalog: &Catalog,
        database: &Database,
        directory: &Directory,
    ) -> Option<Cut> {
        let (mut homes, mut tables) = (BTreeMap::<_, Self>::new(), BTreeSet::new());
        for line in &self.0 {
            let table = directory.get(&Line::table(body, line.start)?)?;
            let by_tag = database.order().group_of(table).and_then(|(group, _)| {
                Some(database.shards_of_value(group, tag_value(&body[line.clone()], &group.tag)?))
            });
            let stream = only_stream(catalog, by_tag.unwrap_or_else(|| database.shards_of_table(table)))?;
            homes.entry(stream).or_default().0.push(line.clone());
            tables.insert(table);
        }
        Some(Cut { homes, tables: tables.len() })
    }
}

pub(super) fn only_stream(catalog: &Catalog, shards: &[Arc<Shard>]) -> Option<StreamId> {
    let mut streams = shards.iter().map(|shard| catalog.route(shard).map(|route| route.stream));
    let first = streams.next()?;
    first.filter(|_| streams.all(|other| other == first))
}

/// `None` also if the line's series has an escape.
fn tag_value<'a>(line: &'a [u8], tag: &str) -> Option<&'a str> {
    let end = memchr2(b' ', b'\\', line).filter(|&end| line[end] == b' ')?;
    let mut tags = line[..end].split(|&byte| byte == b',').skip(1);
    str::from_utf8(tags.find_map(|pair| pair.strip_prefix(tag.as_bytes())?.strip_prefix(b"="))?).ok()
}

#[cfg(test)]
mod tests {
    use windlass_base::{Budget, Env};
    use windlass_line::{Clock, Precision, skip_line};

    use super::super::text::open;
    use super::*;

    #[test]
    fn a_tag_is_found_only_among_plain_tags() {
        let site = |line: &'static str| tag_value(line.as_bytes(), "site");
        assert_eq!(site("m,sites=a,site=b f=1"), Some("b"));
        assert_eq!(["site=a f=1", "m f=1,site=2", r"m,site=a\ b f=1"].map(site), [None; 3]);
    }

    /// Each line's offset, and what the parser makes of it.
    fn read(body: &[u8]) -> Vec<(usize, Option<String>)> {
        let starts =
            std::iter::successors(first_line(body), |&start| next_line(body, skip_line(body, start)));
        let parse =
            |start| Line::parse(body, start, Clock { precision: Precision::Nanoseconds, now: 0 }).ok();
        starts
            .map(|at| (at, parse(at).map(|it| format!("{} {} {}", it.table, it.columns.len(), it.time))))
            .collect()
    }

    #[tokio::test]
    async fn any_choice_of_a_bodys_lines_reads_as_they_do_in_the_body() {
        const PARTS: [&str; 16] = [
            "m f=1 5\n",
            "n,t=a s=\"x y\",g=2\r\n",
            "m s=\"",
            "\"",
            "\n",
            "\n",
            "\n",
            "# \"note\n",
            " ",
            "\\",
            ",",
            "=",
            "m f=2",
            " 7",
            "\r",
            "\u{feff}",
        ];
        let (env, mut cut) = (Env::seeded(1), 0);
        for _ in 0..20_000 {
            let body: String =
                (0..env.random() % 12).map(|_| PARTS[env.random() as usize % PARTS.len()]).collect();
            let (body, whole) = (body.as_bytes(), read(body.as_bytes()));
            let Some(mut lines) = Lines::of(body) else { continue };
            assert!(whole.iter().map(|line| line.0).eq(lines.starts()), "{:?}", str::from_utf8(body));
            let (left_out, kept): (Vec<_>, Vec<_>) = whole.into_iter().partition(|_| env.random() % 3 == 0);
            lines.remove(&Vec::from_iter(left_out.iter().map(|line| line.0)));
            let ((text, _), places) = (lines.pack(body), lines.places());
            let packed = Vec::from_iter(read(&text).into_iter().map(|(start, line)| (places[&start], line)));
            assert_eq!((&packed, &read(&lines.in_place(body))), (&kept, &kept), "{:?}", str::from_utf8(body));
            cut += usize::from(!left_out.is_empty() && !kept.is_empty());
        }
        assert!(cut > 1000, "{cut}");
    }

    #[test]
    fn a_long_text_is_gzipped() {
        let body = "m f=1 1\n".repeat(GZIPPED_FROM_BYTES);
        let (text, is_gzipped) = Lines::of(body.as_bytes()).unwrap().pack(body.as_bytes());
        assert!(is_gzipped && text.len() < body.len() / 4);
        assert_eq!(open(&text, true, &Budget::new(body.len())).unwrap().lines, body.as_bytes());
    }
}
