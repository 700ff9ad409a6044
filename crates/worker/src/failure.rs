//! Sorts what ended an attempt by what its owner should do about it.

use std::any::Any;

use datafusion::common::human_readable_size;
use datafusion::error::DataFusionError;
use holdfast_interrupt::Interrupted;
use holdfast_protocol::{ErrorCode, Failure, QueryError};
use holdfast_shuffle::ShuffleError;

/// Carries an error of the shuffle through DataFusion's operators.
pub fn wrap(error: ShuffleError) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn from_error(error: &DataFusionError) -> Failure {
    let error = match holdfast_functions::causes(error).find_map(|cause| cause.downcast_ref::<ShuffleError>()) {
        Some(ShuffleError::Vanished(_)) => return Failure::Returned,
        // It was writing. An upload is not found if the answer to its completion was lost, and the request repeated.
        Some(upload @ ShuffleError::Store(_)) => QueryError::new(ErrorCode::StoreUnavailable, upload.to_string()),
        Some(ours) => ours.into(),
        None => holdfast_functions::classify(error),
    };
    match error.code {
        ErrorCode::OutOfMemory => Failure::OutOfMemory(error),
        ErrorCode::Internal | ErrorCode::OutputLost => Failure::Crashed(error),
        // This worker alone may have a stale key, a wrong clock, a missing mount or bad memory.
        ErrorCode::SnapshotGone | ErrorCode::PermissionDenied | ErrorCode::CorruptFile => Failure::Unreadable(error),
        code if code.retryable() => Failure::Transient(error),
        _ => Failure::Fatal(error),
    }
}

/// `limit_bytes` is what all the worker's tasks may have together.
pub fn from_interrupt(why: Interrupted, limit_bytes: usize) -> Failure {
    let Interrupted::OutOfMemory(demand) = why else { return Failure::Returned };
    let [held, asked] = [demand.own_bytes - demand.asked_bytes, demand.asked_bytes].map(human_readable_size);
    let message = format!("a task that held {held} asked for {asked} more, which is beyond the worker's --memory");
    let is_hopeless = demand.own_bytes > limit_bytes;
    let code = if is_hopeless { ErrorCode::MemoryLimitExceeded } else { ErrorCode::OutOfMemory };
    Failure::OutOfMemory(QueryError::new(code, message))
}

pub fn from_panic(panic: &(dyn Any + Send)) -> Failure {
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    Failure::Crashed(QueryError::new(ErrorCode::Internal, format!("a task panicked: {}", message.unwrap_or("?"))))
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::Arc;

    use datafusion::arrow::error::ArrowError;
    use holdfast_protocol::{Attempt, AttemptId, Epoch, StageId, TaskId};

    use super::*;

    /// As it comes out of a hash join whose build side is shared.
    fn buried(error: DataFusionError) -> Failure {
        let error = DataFusionError::from(ArrowError::ExternalError(Box::new(error.context("reading"))));
        from_error(&DataFusionError::Shared(Arc::new(error)).context("joining"))
    }

    #[test]
    fn a_failure_is_recognized_under_every_wrapper() {
        let (task, attempt) = (TaskId { stage: StageId(0), index: 0 }, Attempt { epoch: Epoch::FIRST, number: 0 });
        assert_eq!(buried(wrap(ShuffleError::Vanished(AttemptId { task, attempt }))), Failure::Returned);
        let full = || io::Error::from(io::ErrorKind::StorageFull);
        for error in [wrap(full().into()), full().into()] {
            assert!(matches!(buried(error), Failure::Transient(error) if error.code == ErrorCode::DiskFull));
        }
        let unknown_upload = object_store::Error::NotFound { path: "pages".into(), source: "NoSuchUpload".into() };
        assert!(matches!(buried(wrap(unknown_upload.into())), Failure::Transient(_)));
        let broken = || io::Error::from_raw_os_error(nix::libc::EIO);
        for error in [wrap(broken().into()), broken().into(), ArrowError::from(broken()).into()] {
            assert!(matches!(buried(error), Failure::Transient(error) if error.code == ErrorCode::DiskFailed));
        }
        assert!(matches!(buried(DataFusionError::ResourcesExhausted("no".into())), Failure::OutOfMemory(_)));
        assert!(matches!(buried(ArrowError::DivideByZero.into()), Failure::Fatal(_)));
        let gone = QueryError::new(ErrorCode::SnapshotGone, "overwritten");
        assert_eq!(buried(DataFusionError::External(Box::new(gone.clone()))), Failure::Unreadable(gone));
    }
}
