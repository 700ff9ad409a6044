//! The one group of an aggregate without keys.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::Result;

use super::Keys;

#[derive(Default)]
pub struct NoKeys {
    has_rows: bool,
}

impl Keys for NoKeys {
    fn intern(&mut self, _: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()> {
        self.has_rows |= rows > 0;
        groups.clear();
        groups.resize(rows, 0);
        Ok(())
    }

    fn len(&self) -> usize {
        self.has_rows.into()
    }

    fn bytes(&self) -> usize {
        0
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        Ok(Vec::new())
    }
}
