//! The operator's tokens.

use subtle::ConstantTimeEq;

/// Long enough that it cannot be guessed over a network, if it is random.
const MIN_TOKEN_BYTES: usize = 16;

/// The operator's tokens. They come from the node's settings and never from the catalog, so they are valid
/// from a node's first request, and during a store outage. Two are set while one replaces the other.
pub struct Tokens(Vec<String>);

impl Tokens {
    pub fn new(tokens: Vec<String>) -> anyhow::Result<Self> {
        let usable = |token: &String| {
            token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic())
        };
        anyhow::ensure!(
            !tokens.is_empty() && tokens.iter().all(usable),
            "a token needs at least {MIN_TOKEN_BYTES} ASCII characters and no spaces; make one with `openssl rand -hex 24`"
        );
        Ok(Self(tokens))
    }

    pub(crate) fn secrets(&self) -> &[String] {
        &self.0
    }

    pub fn contains(&self, presented: &[u8]) -> bool {
        readings(presented).any(|reading| self.0.iter().any(|token| token.as_bytes().ct_eq(reading).into()))
    }
}

/// What may be the token in `presented`. Clients of InfluxDB 2 that are set up for 1.8 send `USER:PASSWORD`.
pub(crate) fn readings(presented: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::once(presented).chain(presented.splitn(2, |byte| *byte == b':').skip(1))
}
