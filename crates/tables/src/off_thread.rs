//! Keeps work whose size the table decides away from the threads that serve other queries. Its memory counts against
//! the planning that asks for it.

use std::sync::Arc;

use holdfast_interrupt::Charge;

use crate::error::{Result, internal};

/// What it makes counts until the query is planned.
pub async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (made, charge) = off_thread_for_a_while(work).await?;
    charge.keep();
    Ok(made)
}

/// What it makes counts until the charge is dropped.
pub async fn off_thread_for_a_while<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<(T, Arc<Charge>)> {
    let charge = Charge::here();
    let (outcome, charge) = tokio::task::spawn_blocking(move || (charge.run(work), charge)).await.map_err(internal)?;
    let made = outcome.unwrap_or_else(|_| {
        // Others who wait for the same work must not get an error that is one plan's.
        holdfast_interrupt::check();
        Err(internal("planning was stopped"))
    });
    Ok((made?, charge))
}
