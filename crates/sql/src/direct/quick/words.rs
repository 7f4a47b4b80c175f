//! Taking words, names and literals off the front of a query. Each method takes nothing if it finds nothing.

use std::borrow::Cow;

use datafusion::sql::sqlparser::keywords::ALL_KEYWORDS;

use super::Name;

/// Keywords to the general parser that it nevertheless reads as names, wherever a name may stand here.
const PLAIN_KEYWORDS: [&str; 7] = ["time", "id", "host", "name", "region", "state", "status"];

pub(super) struct Words<'a>(pub &'a str);

fn is_of_a_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

impl<'a> Words<'a> {
    /// Takes `length` bytes and the spaces after them.
    fn take(&mut self, length: usize) -> &'a str {
        let (taken, rest) = self.0.split_at(length);
        self.0 = rest.trim_start_matches([' ', '\n', '\r', '\t']);
        taken
    }

    /// The next word, unless it runs into something that the general parser might join to it.
    fn peek(&self) -> Option<&'a str> {
        let length = self.0.bytes().take_while(|&byte| is_of_a_word(byte)).count();
        (length > 0 && self.ends_at(length)).then(|| &self.0[..length])
    }

    fn ends_at(&self, length: usize) -> bool {
        self.0.as_bytes().get(length).is_none_or(|next| b" \n\r\t,();<>=!".contains(next))
    }

    pub fn keyword(&mut self, keyword: &str) -> Option<()> {
        self.peek().filter(|word| word.eq_ignore_ascii_case(keyword)).map(|word| _ = self.take(word.len()))
    }

    pub fn sign(&mut self, sign: &str) -> Option<()> {
        self.0.starts_with(sign).then(|| _ = self.take(sign.len()))
    }

    /// The name of a function and its bracket.
    pub fn call(&mut self, function: &str) -> Option<()> {
        let is_called = self.0.as_bytes().get(function.len()) == Some(&b'(');
        is_called.then(|| self.keyword(function))?.and_then(|()| self.sign("("))
    }

    /// What stands between two of `quote`, with no escape in it.
    pub fn quoted(&mut self, quote: char) -> Option<&'a str> {
        let (inner, _) = self.0.strip_prefix(quote)?.split_once(quote)?;
        (self.ends_at(inner.len() + 2) && !inner.contains('\\'))
            .then(|| self.take(inner.len() + 2))
            .map(|_| inner)
    }

    pub fn name(&mut self) -> Option<Name<'a>> {
        if self.0.starts_with('"') {
            // The planner takes some names for variables.
            return self.quoted('"').filter(|name| !name.is_empty() && !name.starts_with('@')).map(Cow::from);
        }
        let word = self.peek().filter(|word| word.starts_with(|first: char| first.is_ascii_alphabetic()))?;
        let upper = word.bytes().map(|byte| byte.to_ascii_uppercase());
        let is_name = PLAIN_KEYWORDS.contains(&word)
            || ALL_KEYWORDS.binary_search_by(|keyword| keyword.bytes().cmp(upper.clone())).is_err();
        let word = is_name.then(|| self.take(word.len()))?;
        Some(if word.bytes().any(|byte| byte.is_ascii_uppercase()) {
            word.to_ascii_lowercase().into()
        } else {
            word.into()
        })
    }

    /// Digits, perhaps with a minus before them and a point among them.
    pub fn number(&mut self) -> Option<&'a str> {
        let digits = self.0.strip_prefix('-').unwrap_or(self.0);
        let length = digits.bytes().take_while(|byte| byte.is_ascii_digit() || *byte == b'.').count();
        let length = self.0.len() - digits.len() + length;
        (digits.starts_with(|first: char| first.is_ascii_digit()) && self.ends_at(length))
            .then(|| self.take(length))
    }

    /// One or more of what `item` takes, with `between` between them.
    pub fn list<T>(
        &mut self,
        between: fn(&mut Self) -> Option<()>,
        mut item: impl FnMut(&mut Self) -> Option<T>,
    ) -> Option<Vec<T>> {
        let mut items = Vec::with_capacity(4);
        while items.len() < super::read::MAX_ITEMS {
            items.push(item(self)?);
            if between(self).is_none() {
                return Some(items);
            }
        }
        None
    }
}
