//! Arrow streams, Parquet files and each format of `COPY`, made into rows under a quota of 16 MiB. The first byte picks the format.
#![no_main]

#[path = "../../crates/frame/tests/decoders/bodies.rs"]
mod bodies;

use std::sync::LazyLock;

use bodies::{End, bodies, load};
use windlass_frame::copy::Format;

static FORMATS: LazyLock<Vec<Option<Format>>> =
    LazyLock::new(|| bodies().into_iter().map(|it| it.0).collect());

/// Arrow's decoders panic on some damage, which a node answers with 400. Only a panic of Windlass's own is a find.
fn start() {
    windlass_fuzz::seed((0..).zip(bodies()).map(|(number, (_, body))| [vec![number], body].concat()));
    let abort = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if panic.location().is_some_and(|it| it.file().contains("crates/frame/")) {
            abort(panic);
        }
    }));
}

libfuzzer_sys::fuzz_target!(init: start(), |input: &[u8]| {
    let Some((&number, body)) = input.split_first() else { return };
    let format = FORMATS[usize::from(number) % FORMATS.len()].as_ref();
    match [usize::MAX, 61].map(|step| load(format, body, step)) {
        [End::Panicked, _] | [_, End::Panicked] if format.is_some() => std::process::abort(),
        [whole @ End::Rows(..), cut @ End::Rows(..)] if whole != cut => std::process::abort(),
        _ => {}
    }
});
