//! The operator that reads a scan's manifests in place of its rows.

use datafusion::common::{Result, internal_err};
use datafusion::physical_plan::empty::EmptyExec;
use holdfast_plan::body::{Operator, ReadManifests};
use holdfast_plan::split::Splits;
use holdfast_plan::template::Exec;
use holdfast_scan::ScanExec;

use super::assemble::Assembler;
use super::{DECODING, leaf};

impl Assembler {
    /// The input is put together as the tasks of the scan will do it, but never run. So a runtime filter rules files out
    /// here only if those tasks apply it too.
    pub(crate) async fn read_manifests(&mut self, operator: &Operator, action: &ReadManifests) -> Result<Exec> {
        let input = self.operator(&operator.inputs[0]).await?;
        let mut source = &input;
        while let Some(child) = source.children().first() {
            source = child;
        }
        // A runtime filter without any keys takes the place of the scan.
        if source.is::<EmptyExec>() {
            return leaf::from_batch(Splits::to_rows([]));
        }
        let Some(scan) = source.downcast_ref::<ScanExec>().cloned() else {
            return internal_err!("manifests are to be read for {}", source.name());
        };
        let (action, manifests) = (action.clone(), std::mem::take(&mut self.assignment.manifests));
        leaf::from_fn(Splits::schema(), move |_| scan.read_manifests(&action, manifests.clone(), &DECODING))
    }
}
