//! Whether an output is worth compressing. journal/shuffle-network.md has the measurements.

use holdfast_protocol::Saving;
use holdfast_shuffle::Compression;

use crate::Settings;
use crate::settings::CompressWhen;

/// With less network than this for each core, the bytes that LZ4 saves take longer to send than it takes to run.
const BREAK_EVEN_BYTES_PER_S: f64 = 150e6;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    when: CompressWhen,
    cores: f64,
    /// Then its peers are on this machine, and nothing is sent anywhere.
    on_loopback: bool,
    cap_bytes_per_s: Option<f64>,
}

impl Policy {
    pub fn new(settings: &Settings, on_loopback: bool) -> Self {
        let cap_bytes_per_s = settings.bandwidth.filter(|cap| *cap > 0).map(|cap| cap as f64);
        Self { when: settings.compression, cores: settings.cores.get().into(), on_loopback, cap_bytes_per_s }
    }

    pub fn choose(&self, saving: Saving, measured_bytes_per_s: Option<f64>) -> Compression {
        // An unknown network is taken for slow, because that is the cheaper mistake.
        let link = if self.on_loopback { f64::INFINITY } else { measured_bytes_per_s.unwrap_or(0.0) };
        let is_fast = link.min(self.cap_bytes_per_s.unwrap_or(link)) >= BREAK_EVEN_BYTES_PER_S * self.cores;
        match self.when {
            CompressWhen::Never => Compression::Never,
            CompressWhen::Auto if saving == Saving::Later && is_fast => Compression::UnderPressure,
            CompressWhen::Auto | CompressWhen::Always => Compression::Always,
        }
    }
}
