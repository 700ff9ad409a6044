//! The operator's say in who gets what.

use std::fmt;
use std::str::FromStr;

use holdfast_protocol::Lane;

/// Each lane's guaranteed part of the cores and of the store's bandwidth. They count in proportion to their sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shares([u16; 3]);

impl Default for Shares {
    fn default() -> Self {
        Self([55, 20, 25])
    }
}

impl Shares {
    /// The lane's part of what it and all shorter lanes get.
    pub(crate) fn against_shorter(self, lane: Lane) -> f64 {
        f64::from(self.0[lane as usize]) / self.0[..=lane as usize].iter().copied().map(f64::from).sum::<f64>()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("expected a share of at least 1 for each lane, such as {}", Shares::default())]
pub struct InvalidShares;

impl FromStr for Shares {
    type Err = InvalidShares;

    fn from_str(text: &str) -> Result<Self, InvalidShares> {
        let mut shares = [0; 3];
        for part in text.split(',') {
            let (name, share) = part.split_once('=').ok_or(InvalidShares)?;
            let lane = Lane::ALL.into_iter().find(|lane| lane.name() == name.trim()).ok_or(InvalidShares)?;
            shares[lane as usize] = share.trim().parse().map_err(|_| InvalidShares)?;
        }
        if shares.contains(&0) { Err(InvalidShares) } else { Ok(Self(shares)) }
    }
}

impl fmt::Display for Shares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Lane::ALL.map(|lane| format!("{}={}", lane.name(), self.0[lane as usize])).join(","))
    }
}
