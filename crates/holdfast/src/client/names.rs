//! Asks the cluster for names, while the line editor waits.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use super::api::{Submission, text};
use super::{SessionSettings, fresh_id};

/// After this a user would rather type the name.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Names<'a> {
    settings: &'a SessionSettings,
    /// The session's catalog and schema.
    template: Submission,
    answers: RefCell<HashMap<String, Vec<String>>>,
}

impl<'a> Names<'a> {
    pub fn new(settings: &'a SessionSettings, template: Submission) -> Self {
        Self { settings, template, answers: RefCell::default() }
    }

    /// The first column of the answer, or nothing if there is none in time.
    pub fn ask(&self, sql: &str) -> Vec<String> {
        let mut answers = self.answers.borrow_mut();
        let answer = answers.entry(sql.to_owned()).or_insert_with(|| {
            let class = "dashboard".into();
            let submission = Submission { sql: sql.into(), class, page_rows: None, ..self.template.clone() };
            let settings = self.settings;
            // The editor is blocking this thread's runtime.
            let ask = || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
                runtime.block_on(async {
                    tokio::time::timeout(PATIENCE, first_column(settings, &submission)).await.ok()?.ok()
                })
            };
            std::thread::scope(|scope| scope.spawn(ask).join()).ok().flatten().unwrap_or_default()
        });
        answer.clone()
    }
}

async fn first_column(settings: &SessionSettings, submission: &Submission) -> anyhow::Result<Vec<String>> {
    let (api, id) = (settings.open()?.api, fresh_id());
    api.submit(&id, submission).await?;
    let mut names = Vec::new();
    for number in 0.. {
        let page = api.page(&id, number).await?;
        names.extend(page.rows.iter().filter_map(|row| Some(text(row.first()?)?.into_owned())));
        if page.last {
            break;
        }
    }
    Ok(names)
}
