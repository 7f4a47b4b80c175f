//! How old a body is, by a glance at it. A wrong guess costs time, and nothing else.

use std::borrow::Cow;
use std::io::Read;
use std::time::Duration;

use flate2::bufread::GzDecoder;
use windlass_line::Precision;

use super::Sent;

/// At most so much of a gzipped body is inflated. That holds a line of a thousand fields.
const INFLATED_BYTES: usize = 24 << 10;
/// Every body is dated, and one line is enough for that.
const DATING_BYTES: usize = 2 << 10;

impl<'a> Sent<'a> {
    /// All of its lines, or the first few if it is gzipped.
    fn lines_within(self, inflated_bytes: usize) -> Cow<'a, [u8]> {
        if !self.is_gzipped {
            return self.bytes.into();
        }
        let mut text = Vec::with_capacity(inflated_bytes);
        let read = GzDecoder::new(self.bytes).take(inflated_bytes as u64).read_to_end(&mut text);
        if !read.is_ok_and(|bytes| bytes < inflated_bytes) {
            text.truncate(memchr::memrchr(b'\n', &text).unwrap_or(0));
        }
        text.into()
    }

    /// How long before `now` one of its lines was stamped. Zero for a line without a time.
    pub fn age(self, precision: Precision, now: i64) -> Duration {
        let text = Some(self.lines_within(DATING_BYTES)).filter(|it| !it.is_empty());
        let text = text.unwrap_or_else(|| self.lines_within(INFLATED_BYTES));
        let text = text.trim_ascii_end();
        let digits = text.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        let (fields, stamp) = text.split_at(text.len() - digits);
        let stamp = str::from_utf8(stamp)
            .ok()
            .and_then(|it| it.parse::<i64>().ok())
            .filter(|_| fields.ends_with(b" "));
        let time = stamp.map_or(now, |stamp| stamp.saturating_mul(precision.unit(stamp)));
        Duration::from_nanos(now.saturating_sub(time).max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::bufread::GzEncoder;

    use super::*;

    #[test]
    fn a_body_is_as_old_as_the_last_whole_line_that_is_seen() {
        let age = |bytes: &[u8], is_gzipped| {
            Sent { bytes, is_gzipped, max_text_bytes: 0 }.age(Precision::Seconds, 1_000_000_000_000).as_secs()
        };
        let bodies = ["m f=1 1\nm f=1 700\r\n", "m f=700", "m f=1 2000", "m f=1 99999999999999999999", ""];
        assert_eq!(bodies.map(|body| age(body.as_bytes(), false)), [300, 0, 0, 0, 0]);
        let (text, mut zipped) = ("m f=1 900\n".repeat(INFLATED_BYTES) + "m f=1 1", Vec::new());
        GzEncoder::new(text.as_bytes(), Compression::fast()).read_to_end(&mut zipped).unwrap();
        assert_eq!([age(&zipped, true), age(b"no gzip", true)], [100, 0]);
        let (wide, mut zipped) =
            (format!("m {}f=1 800\n", "g=1,".repeat(DATING_BYTES)).repeat(9), Vec::new());
        GzEncoder::new(wide.as_bytes(), Compression::fast()).read_to_end(&mut zipped).unwrap();
        assert_eq!(age(&zipped, true), 200);
    }
}
