//! What a query has cost, at the operator's prices.

use holdfast_protocol::QueryStats;
use serde::{Deserialize, Serialize};

/// The defaults are about those of spot machines and S3 Standard in a large AWS region, in dollars.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Prices {
    /// For queries' bills: the price of one core for an hour.
    #[arg(long, value_name = "PRICE", default_value_t = 0.015)]
    pub price_per_core_hour: f64,

    /// What that core would cost on demand. The console compares the two.
    #[arg(long, value_name = "PRICE", default_value_t = 0.048)]
    pub price_per_core_hour_on_demand: f64,

    /// For queries' bills: the price of a million reads from the store.
    #[arg(long, value_name = "PRICE", default_value_t = 0.4)]
    pub price_per_million_gets: f64,

    /// Likewise, of a million writes to the store.
    #[arg(long, value_name = "PRICE", default_value_t = 5.0)]
    pub price_per_million_puts: f64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bill {
    pub core_seconds: f64,
    pub store_gets: u64,
    pub store_puts: u64,
    pub price: f64,
}

impl Prices {
    pub fn bill(&self, stats: &QueryStats) -> Bill {
        let (core_seconds, QueryStats { store_gets, store_puts, .. }) = (stats.billed_cpu_us as f64 / 1e6, *stats);
        let requests =
            store_gets as f64 * self.price_per_million_gets + store_puts as f64 * self.price_per_million_puts;
        Bill {
            core_seconds,
            store_gets,
            store_puts,
            price: core_seconds / 3600.0 * self.price_per_core_hour + requests / 1e6,
        }
    }
}
