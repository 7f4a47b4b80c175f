//! The encoding of a *run*: the values of one column in one chunk of one series.
//!
//! Everything is reduced to a sequence of integers (decimals by scaling, strings by a dictionary,
//! the rows that have a value by their gaps), and one integer codec does the rest.

mod bits;
pub(crate) mod decimal;
mod factor;
mod frame;
pub(crate) mod integers;
pub(crate) mod names;
pub(crate) mod run;
mod strings;
#[cfg(test)]
mod tests;
