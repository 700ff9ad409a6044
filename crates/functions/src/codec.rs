//! How calls of our kernels travel from a coordinator to its workers.

use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{ScalarUDF, WindowUDF};
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use holdfast_protocol::codec;

use crate::kernel::{Binding, BoundKernel};
use crate::registry;
use crate::window::Framed;

/// DataFusion sends a function by its name alone. A kernel also needs its overload, its SQL types and the zone.
#[derive(Debug)]
pub struct Codec;

impl PhysicalExtensionCodec for Codec {
    fn try_encode_udf(&self, function: &ScalarUDF, buffer: &mut Vec<u8>) -> Result<()> {
        if let Some(bound) = BoundKernel::of(function) {
            buffer.extend_from_slice(&codec::encode(&(bound.kernel().overload, bound.binding())));
        }
        Ok(())
    }

    fn try_decode_udf(&self, name: &str, buffer: &[u8]) -> Result<Arc<ScalarUDF>> {
        let (overload, binding): (Option<u16>, Binding) =
            codec::decode(buffer).map_err(|_| internal_datafusion_err!("the function {name} is not registered"))?;
        let kernel = registry().find_kernel(name, overload);
        Ok(kernel.ok_or_else(|| internal_datafusion_err!("the kernel {name} is not registered"))?.bind(binding))
    }

    fn try_encode_udwf(&self, function: &WindowUDF, buffer: &mut Vec<u8>) -> Result<()> {
        if let Some(framed) = Framed::of(function) {
            buffer.extend_from_slice(&codec::encode(framed));
        }
        Ok(())
    }

    fn try_decode_udwf(&self, name: &str, buffer: &[u8]) -> Result<Arc<WindowUDF>> {
        let framed: Framed =
            codec::decode(buffer).map_err(|_| internal_datafusion_err!("the function {name} is not registered"))?;
        Ok(Arc::new(framed.into()))
    }

    fn try_encode(
        &self,
        operator: Arc<dyn ExecutionPlan>,
        _: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        internal_err!("{} has no encoding", operator.name())
    }

    fn try_decode(
        &self,
        _: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("a plan holds an unknown operator")
    }
}
