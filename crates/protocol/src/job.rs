//! How the statements that a cluster submits to itself are told from its users'.

/// The user whom jobs run as. The name decides only the lane, so nobody gains by taking it.
pub const JOB_USER: &str = "holdfast-jobs";
/// Clients are refused such ids, or one could keep a job from running by taking its id first.
pub const JOB_ID_PREFIX: &str = "holdfast_job_";

pub fn is_id_of_job(id: &str) -> bool {
    id.starts_with(JOB_ID_PREFIX)
}
