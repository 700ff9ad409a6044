//! What happens once every node has started: they find each other, and the user is told what there is to query.

use std::time::Duration;

use holdfast_catalog::{CatalogUrl, Catalogs, DEFAULT_SCHEMA};
use holdfast_net::ErrorBody;
use holdfast_protocol::QueryError;
use holdfast_protocol::Role;
use itertools::Itertools;
use serde::Deserialize;
use tokio::time::timeout;

use super::{Node, say};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
const TABLES_NAMED: usize = 8;

/// Waits until every coordinator knows every node, so that the first query sees the whole fleet. Queries are safe
/// without that, so it does not wait for long.
pub async fn until_acquainted(nodes: &[&Node], client: &reqwest::Client) {
    let knows_all = async |url: &str| {
        let cluster = client.get(format!("{url}/v1/cluster")).send().await?.text().await?;
        reqwest::Result::Ok(nodes.iter().all(|node| cluster.contains(&node.id)))
    };
    let wait = async {
        for coordinator in nodes.iter().filter(|node| node.role == Role::Coordinator) {
            while !knows_all(&coordinator.url).await.unwrap_or(false) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    };
    if timeout(GIVE_UP_AFTER, wait).await.is_err() {
        say(format_args!("some nodes have not found each other yet"));
    }
}

/// Nodes start whether or not their tables and ledger answer, so a mistyped address would otherwise show only later.
pub async fn greet(url: String, tables: String, client: reqwest::Client) {
    let program = std::env::args().next().unwrap_or_default();
    say(format_args!("  console  {url}\n  shell    {program} sql --url {url}"));
    say(format_args!("  tables   {}", describe_tables(&tables).await));
    if let Some(trouble) = ledger_trouble(&url, &client).await {
        say(format_args!("warning: {trouble}; check --ledger"));
    }
}

async fn describe_tables(tables: &str) -> String {
    match table_names(tables).await {
        Ok(names) if names.is_empty() => {
            format!("none yet. A table is a folder of Parquet files, such as {tables}/NAME/part-1.parquet")
        }
        Ok(names) if names.len() <= TABLES_NAMED => names.join(", "),
        Ok(names) => format!("{} and {} more", names.iter().take(TABLES_NAMED).join(", "), names.len() - TABLES_NAMED),
        Err(error) => format!("cannot be listed; check --tables and the AWS_* variables: {}", error.message),
    }
}

/// Each as a query would name it.
async fn table_names(tables: &str) -> Result<Vec<String>, QueryError> {
    let mut names = Vec::new();
    for (_, catalog) in Catalogs::open(&[CatalogUrl::of_tables(tables)], None)?.iter() {
        for schema in catalog.schemas().await? {
            let qualified = |name| if schema == DEFAULT_SCHEMA { name } else { format!("{schema}.{name}") };
            names.extend(catalog.table_names(&schema).await?.into_iter().map(qualified));
        }
    }
    Ok(names)
}

/// With `--users` it cannot ask, and finds none.
async fn ledger_trouble(url: &str, client: &reqwest::Client) -> Option<String> {
    #[derive(Deserialize)]
    struct Refusal {
        error: ErrorBody,
    }
    let response = client.get(format!("{url}/v1/queries?limit=1")).timeout(GIVE_UP_AFTER).send().await.ok()?;
    let Refusal { error } = response.json().await.ok()?;
    error.retryable.then_some(error.message)
}
