//! What a node refers to a stream's writer: a write's text, which is inflated, a query, and the reply to it.
#![no_main]

#[path = "../../crates/ingest/src/gzip.rs"]
mod gzip;
#[path = "../../crates/door/src/referral/message.rs"]
mod message;
#[path = "../../crates/ingest/src/refer/text.rs"]
mod text;

use message::{Referral, Reply};
use text::Text;
use windlass_catalog::wire::Wire;

/// `m v=1`, gzipped.
const GZIPPED: &[u8] =
    b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x03\xcb\x55\x28\xb3\x35\x04\x00\xb9\xb7\xf8\x6c\x05\x00\x00\x00";

fn seeds() -> [Vec<u8>; 3] {
    let text = Text { precision: "s", now: 1, means_default: false, is_gzipped: true, body: GZIPPED };
    let referral =
        Referral { token: Some([7; 32]), address: Some("a".into()), database: "d", sql: "q", format: "json" };
    [text.encode(), referral.encode(), Reply::Answer(b"[]").encode()]
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    if let Ok(referral) = Referral::decode(input) {
        assert_eq!(Referral::decode(&referral.encode()), Ok(referral));
    }
    if let Ok(reply) = Reply::decode(input) {
        assert_eq!(Reply::decode(&reply.encode()), Ok(reply));
    }
    let Ok(text) = Text::decode(input) else { return };
    let mut inflated = Vec::with_capacity(gzip::size_hint(text.body));
    if gzip::inflate_member(text.body, &mut inflated).is_ok_and(<[u8]>::is_empty) {
        assert_eq!(inflated.len(), gzip::size_hint(text.body));
    }
    assert_eq!(Text::decode(&text.encode()), Ok(text));
});
