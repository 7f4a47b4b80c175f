//! A scenario's figures, each beside its target if it has one.

use std::fmt;

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Figures(Vec<Figure>);

#[derive(Serialize)]
struct Figure {
    name: String,
    value: f64,
    at_least: Option<f64>,
    at_most: Option<f64>,
}

impl Figure {
    fn is_met(&self) -> bool {
        self.at_least.is_none_or(|least| self.value >= least)
            && self.at_most.is_none_or(|most| self.value <= most)
    }
}

impl Figures {
    pub(super) fn note(&mut self, name: impl Into<String>, value: f64) {
        self.add(Figure { name: name.into(), value, at_least: None, at_most: None });
    }

    pub(super) fn at_least(&mut self, name: impl Into<String>, value: f64, target: f64) {
        self.add(Figure { name: name.into(), value, at_least: Some(target), at_most: None });
    }

    pub(super) fn at_most(&mut self, name: impl Into<String>, value: f64, target: f64) {
        self.add(Figure { name: name.into(), value, at_least: None, at_most: Some(target) });
    }

    /// Prints it at once, since a cluster that collapses may never let the scenario end.
    fn add(&mut self, figure: Figure) {
        println!("{figure}");
        self.0.push(figure);
    }

    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.iter().find(|figure| figure.name == name).map(|figure| figure.value)
    }

    pub fn passed(&self) -> bool {
        self.0.iter().all(Figure::is_met)
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:<66}{:>10.2}", self.name, self.value)?;
        let verdict = if self.is_met() { "pass" } else { "FAIL" };
        match (self.at_least, self.at_most) {
            (Some(least), _) => write!(f, "  at least {least:<6} {verdict}"),
            (_, Some(most)) => write!(f, "  at most  {most:<6} {verdict}"),
            _ => Ok(()),
        }
    }
}
