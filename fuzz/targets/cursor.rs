//! The cursors of the change feed: any text, and any bytes in a cursor's wrapping. What is accepted must read back the same.
#![no_main]

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use windlass_feed::Cursor;

const SEED: &[u8] = b"\x01\x09\x01\x07\x20\x05\x10\x02\x02\x70\x03\x28\x03\x00\x00\x00\x05\x00";

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed([SEED]), |input: &[u8]| {
    let wrapped = BASE64_URL_SAFE_NO_PAD.encode([input, &crc32fast::hash(input).to_le_bytes()].concat());
    assert!(input != SEED || Cursor::parse(&wrapped).is_ok());
    for cursor in [Cursor::parse(&wrapped), Cursor::parse(&String::from_utf8_lossy(input))].into_iter().flatten() {
        assert_eq!(Cursor::parse(&cursor.encode()), Ok(cursor));
    }
});
