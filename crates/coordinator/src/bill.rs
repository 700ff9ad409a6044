//! What a query has cost, at the operator's prices.

use holdfast_protocol::{QueryStats, TaskMetrics};
use serde::{Deserialize, Serialize};

/// The defaults are about those of spot machines and S3 Standard in a large AWS region, in dollars.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Prices {
    /// For queries' bills: the price of one core for an hour.
    #[arg(long, value_name = "PRICE", default_value_t = 0.015)]
    pub price_per_core_hour: f64,

    /// The same on a machine that is paid for on demand. The console also compares the whole fleet's cost with it.
    #[arg(long, value_name = "PRICE", default_value_t = 0.048)]
    pub price_per_core_hour_on_demand: f64,

    /// For queries' bills: the price of a million reads from the store.
    #[arg(long, value_name = "PRICE", default_value_t = 0.4)]
    pub price_per_million_gets: f64,

    /// Likewise, of a million writes to the store.
    #[arg(long, value_name = "PRICE", default_value_t = 5.0)]
    pub price_per_million_puts: f64,

    /// Likewise, of a gigabyte between two zones, for the sender and the receiver together.
    #[arg(long, value_name = "PRICE", default_value_t = 0.02)]
    pub price_per_cross_zone_gb: f64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bill {
    pub core_seconds: f64,
    pub store_gets: u64,
    pub store_puts: u64,
    #[serde(default)]
    pub cross_zone_bytes: u64,
    /// Table data that earlier work spared it from scanning. It is free.
    #[serde(default)]
    pub reused_bytes: u64,
    pub price: f64,
}

impl Prices {
    pub fn bill(&self, stats: &QueryStats) -> Bill {
        let QueryStats { billed_cpu_us: cpu_us, store_gets, store_puts, cross_zone_bytes, reused_bytes, .. } = *stats;
        let price = self.of(TaskMetrics { cpu_us, store_gets, store_puts, cross_zone_bytes, ..TaskMetrics::default() })
            + self.surcharge(stats.on_demand_cpu_us as f64 / 3600e6);
        Bill { core_seconds: cpu_us as f64 / 1e6, store_gets, store_puts, cross_zone_bytes, reused_bytes, price }
    }

    /// What so many core-hours cost more on demand than on spot machines.
    pub fn surcharge(&self, core_hours: f64) -> f64 {
        core_hours * (self.price_per_core_hour_on_demand - self.price_per_core_hour)
    }

    pub fn of(&self, used: TaskMetrics) -> f64 {
        used.cpu_us as f64 / 3600e6 * self.price_per_core_hour
            + used.store_gets as f64 / 1e6 * self.price_per_million_gets
            + used.store_puts as f64 / 1e6 * self.price_per_million_puts
            + used.cross_zone_bytes as f64 / 1e9 * self.price_per_cross_zone_gb
    }
}
