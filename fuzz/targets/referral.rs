//! What a node refers to a stream's writer: a write's text, which is inflated, a query, and the replies to both.
#![no_main]

// Frames are never referred, and their crate would bring Arrow and Parquet.
mod input {
    #[derive(Clone, Copy)]
    pub enum Input<'a> {
        Text(&'a [u8]),
        Frame(&'a crate::Frame),
    }
}

#[path = "../../crates/ingest/src/gzip.rs"]
mod gzip;
#[path = "../../crates/door/src/referral/message.rs"]
mod message;
#[path = "../../crates/ingest/src/outcome.rs"]
mod outcome;
#[path = "../../crates/ingest/src/refusals.rs"]
mod refusals;
#[path = "../../crates/ingest/src/refer/text.rs"]
mod text;

use message::{Referral, Reply};
use outcome::{MAX_QUOTED_BYTES, MAX_REFUSALS_LISTED, Outcome, RefusedLine};
use text::{Remark, Text};
use windlass_base::Budget;
use windlass_catalog::wire::Wire;

pub enum Frame {}

impl Frame {
    fn quote(&self, _: usize) -> String {
        match *self {}
    }
}

/// `m v=1`, gzipped.
const GZIPPED: &[u8] =
    b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x03\xcb\x55\x28\xb3\x35\x04\x00\xb9\xb7\xf8\x6c\x05\x00\x00\x00";

/// The body that a remark is taken to be about.
const BODY: &[u8] = b"m v=1\nm v=\n\nm s=\"\xc3\xa9\"";

fn seeds() -> [Vec<u8>; 5] {
    let text = Text { precision: "s", now: 1, means_default: false, is_gzipped: true, body: GZIPPED };
    let referral =
        Referral { token: Some([7; 32]), address: Some("a".into()), database: "d", sql: "q", format: "json" };
    let remark =
        Remark { asked_for_columns: true, refused: vec![6, 12], reasons: vec!["r"], may_have_expired: false };
    [text.seal(false), text.seal(true), remark.encode(), referral.encode(), Reply::Answer(b"[]").encode()]
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    if let Ok(referral) = Referral::decode(input) {
        assert_eq!(Referral::decode(&referral.encode()), Ok(referral));
    }
    if let Ok(reply) = Reply::decode(input) {
        assert_eq!(Reply::decode(&reply.encode()), Ok(reply));
    }
    if let Ok(remark) = Remark::decode(input) {
        assert_eq!(Remark::decode(&remark.encode()).as_ref(), Ok(&remark));
        if let Some(refusals) = remark.refusals(|start| (start < BODY.len()).then_some(start)) {
            assert_eq!(refusals.count(), remark.refused.len());
            assert_eq!(refusals.into_outcome(input::Input::Text(BODY)) == Outcome::Saved, remark.refused.is_empty());
        }
    }
    let Ok((text, takes_remark)) = Text::unseal(input) else { return };
    _ = text::open(text.body, text.is_gzipped, &Budget::new(8 << 20));
    let mut inflated = Vec::with_capacity(gzip::size_hint(text.body));
    if gzip::inflate_member(text.body, &mut inflated).is_ok_and(<[u8]>::is_empty) {
        assert_eq!(inflated.len(), gzip::size_hint(text.body));
    }
    assert_eq!(Text::unseal(&text.seal(takes_remark)), Ok((text, takes_remark)));
});
