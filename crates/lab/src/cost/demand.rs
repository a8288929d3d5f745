//! What a whole machine is asked for: how many clusters it has, and the pace of each one's clients.

use crate::load::Pace;
use clap::ValueEnum;
use std::fmt;

/// The writes a second of a quiet cluster.
const QUIET_RATE: u32 = 10;

#[derive(Clone, Copy)]
pub struct Demand {
    kind: Kind,
    count: u32,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    Full,
    Fleet,
    Quiet,
    Waiting,
}

impl Demand {
    /// One for each cluster. In a fleet, each has the same share of the rate of the one before.
    pub fn paces(self, full_rate: u32) -> Vec<Pace> {
        let (first, last) = match self.kind {
            Kind::Waiting => return vec![Pace::Closed { clients: self.count }],
            Kind::Full => (full_rate, full_rate),
            Kind::Fleet => (full_rate, QUIET_RATE),
            Kind::Quiet => (QUIET_RATE, QUIET_RATE),
        };
        let share = (f64::from(last) / f64::from(first)).powf(1.0 / f64::from(self.count.max(2) - 1));
        let rate = |number| (f64::from(first) * share.powf(f64::from(number))).round() as u32;
        (0..self.count).map(|number| Pace::Open { rate: rate(number) }).collect()
    }
}

impl std::str::FromStr for Demand {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Demand, Self::Err> {
        let parse = |(kind, count): (&str, &str)| {
            let count = count.parse().ok().filter(|count| (1..=50_000).contains(count))?;
            Some(Demand { kind: Kind::from_str(kind, false).ok()?, count })
        };
        (text.split_once(':').and_then(parse))
            .ok_or("write full:N, fleet:N, quiet:N or waiting:N, with N from 1 to 50000")
    }
}

impl fmt::Display for Demand {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.kind.to_possible_value().expect("none is hidden").get_name(), self.count)
    }
}

#[test]
fn a_fleet_runs_from_the_full_rate_down_to_a_quiet_one() {
    let paces = "fleet:3".parse::<Demand>().unwrap().paces(1000);
    assert!(matches!(
        paces[..],
        [Pace::Open { rate: 1000 }, Pace::Open { rate: 100 }, Pace::Open { rate: 10 }]
    ));
    assert!(["fleet", "fleet:0", "busy:3"].iter().all(|text| text.parse::<Demand>().is_err()));
}
