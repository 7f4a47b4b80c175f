//! A secret that may be in the middle of a rotation.

/// The shortest secret that can be rotated to.
pub const MIN_SECRET_BYTES: usize = 16;

/// The secrets that one setting stands for, the preferred first.
///
/// `NEW,OLD` stands for both, so that one process at a time can be given it, and then `NEW` alone. Release 0.3.0
/// took a comma for part of the secret, so the whole text counts too. And the text is split only into parts that
/// could be secrets, or a stray comma would make a short, guessable one.
///
/// ```
/// # use windlass_tls::Secrets;
/// assert_eq!(Secrets::new("0123456789abcdef,old,er", 4).all(), ["0123456789abcdef", "old,er", "0123456789abcdef,old,er"]);
/// assert_eq!(Secrets::new("0123456789abcdef,x", 4).all(), ["0123456789abcdef,x"]);
/// assert_eq!(Secrets::new("x,0123456789abcdef", 4).all(), ["x,0123456789abcdef"]);
/// ```
#[derive(Clone)]
pub struct Secrets(Vec<String>);

impl Secrets {
    pub fn new(text: &str, shortest_old: usize) -> Self {
        let parts = text
            .split_once(',')
            .filter(|(new, old)| new.len() >= MIN_SECRET_BYTES && old.len() >= shortest_old);
        Self(parts.into_iter().flat_map(|(new, old)| [new, old]).chain([text]).map(String::from).collect())
    }

    /// A secret of the bundled store. Early releases took those of any length.
    pub fn of_store(text: &str) -> Self {
        Self::new(text, 4)
    }

    pub fn all(&self) -> &[String] {
        &self.0
    }
}
