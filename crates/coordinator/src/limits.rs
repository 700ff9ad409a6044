//! The limits file, and the session properties that lower what it says.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use holdfast_net::{SetupError, User, watch_file};
use holdfast_protocol::{
    Concurrency, CpuQuota, ErrorCode, Limits, QueryError, trino_bytes as bytes, trino_milliseconds as milliseconds,
};
use holdfast_sql::statement::guards;
use serde::Deserialize;
use tokio::sync::watch;

const DEFAULT_RESULT_BYTES: u64 = 64 << 30;
const DEFAULT_UNREAD_BYTES: u64 = 1 << 30;
/// It is a convenience and no protection, so a session may raise it too.
const UNREAD: &str = "result_max_unread_size";
/// Only a session sets it, and it is not accepted with the query, whose planning is over by then.
const PLANNING_TIME: &str = "query_max_planning_time";
const AT_ONCE: &str = "queries_at_once";
const CPU_LIMIT: &str = "hard_cpu_limit";
const CPU_PERIOD: &str = "cpu_quota_period";

type Field = fn(&mut Limits) -> &mut Option<u64>;
type Parser = fn(&str) -> Option<u64>;

/// All but the last two are Trino's.
const PROPERTIES: [(&str, Field, Parser); 9] = [
    ("query_max_run_time", |it| &mut it.run_ms, milliseconds),
    ("query_max_execution_time", |it| &mut it.execution_ms, milliseconds),
    ("query_max_cpu_time", |it| &mut it.cpu_ms, milliseconds),
    ("query_max_scan_physical_bytes", |it| &mut it.scan_bytes, bytes),
    ("query_max_memory", |it| &mut it.memory_bytes, bytes),
    ("query_max_total_memory", |it| &mut it.memory_bytes, bytes),
    ("query_max_memory_per_node", |it| &mut it.worker_memory_bytes, bytes),
    ("query_max_result_size", |it| &mut it.result_bytes, bytes),
    (UNREAD, |it| &mut it.unread_bytes, bytes),
];

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
struct File {
    default: toml::Table,
    group: Vec<toml::Table>,
    user: Vec<toml::Table>,
}

#[derive(Clone, Debug, Default)]
struct Rule {
    name: String,
    members: Vec<String>,
    limits: Limits,
    at_once: Option<u32>,
    cpu_limit_ms: Option<u64>,
    cpu_period_ms: Option<u64>,
}

/// A user's own entry goes before those of the user's groups, and those before the default.
#[derive(Clone, Debug, Default)]
pub struct Rules {
    default: Rule,
    groups: Vec<Rule>,
    users: Vec<Rule>,
}

/// The rules in force, from now on.
pub fn watch(path: Option<&Path>) -> Result<watch::Receiver<Rules>, SetupError> {
    path.map_or_else(|| Ok(watch::channel(Rules::default()).1), |path| watch_file("--limits", path, Rules::parse))
}

impl Rules {
    fn parse(text: &str) -> Result<Self, String> {
        let file: File = toml::from_str(text).map_err(|error| error.to_string())?;
        let named = |tables: Vec<toml::Table>| {
            let rules = tables.into_iter().map(Rule::parse).collect::<Result<Vec<_>, _>>()?;
            match rules.iter().any(|rule| rule.name.is_empty()) {
                true => Err("each [[group]] and [[user]] needs a name".to_owned()),
                false => Ok(rules),
            }
        };
        let rules = Self { default: Rule::parse(file.default)?, groups: named(file.group)?, users: named(file.user)? };
        let lacks_period = |rule: &Rule| rule.cpu_limit_ms.is_some() && rules.cpu_quota(rule).is_none();
        match rules.groups.iter().chain(&rules.users).any(lacks_period) || lacks_period(&rules.default) {
            true => Err(format!("{CPU_LIMIT} needs a {CPU_PERIOD}, beside it or in [default]")),
            false => Ok(rules),
        }
    }

    /// The limit and its period, in milliseconds.
    fn cpu_quota(&self, rule: &Rule) -> Option<(u64, u64)> {
        rule.cpu_limit_ms.zip(rule.cpu_period_ms.or(self.default.cpu_period_ms))
    }

    /// Those of this file that the user is known to be in.
    pub fn groups_of(&self, user: &User) -> impl Iterator<Item = &String> {
        self.groups.iter().filter(|rule| rule.has_member(user)).map(|rule| &rule.name)
    }

    pub fn limits(&self, user: &User, session: &BTreeMap<String, String>) -> Result<Limits, QueryError> {
        let own = self.users.iter().find(|rule| rule.name == user.name);
        let groups = self.groups.iter().filter(|rule| rule.has_member(user));
        // Whoever's groups are not known may be in any one. Such a group takes away, and gives nothing.
        let possible = self.groups.iter().filter(|_| user.groups.is_none());
        let mut limits = Limits {
            result_bytes: Some(DEFAULT_RESULT_BYTES),
            unread_bytes: Some(DEFAULT_UNREAD_BYTES),
            ..Limits::default()
        };
        for (_, field, _) in PROPERTIES {
            let of = |rule: &Rule| *field(&mut rule.limits.clone());
            let otherwise = of(&self.default).or(*field(&mut limits));
            let otherwise = possible.clone().filter_map(of).chain(otherwise).min();
            *field(&mut limits) = own.and_then(of).or(groups.clone().filter_map(of).max()).or(otherwise);
        }
        for (name, value) in session {
            if limits_planning(name, value)? {
                continue;
            }
            let (field, asked) = property(name, value)?
                .ok_or_else(|| QueryError::new(ErrorCode::BadRequest, format!("there is no limit '{name:.100}'")))?;
            let limit = field(&mut limits);
            *limit = Some(limit.filter(|_| name != UNREAD).map_or(asked, |limit| limit.min(asked)));
        }
        // To count the queries in a possible group's account would take the places of its members.
        let otherwise = possible.chain([&self.default]);
        let rate = |&(cpu_ms, period_ms): &(u64, u64)| (u128::from(cpu_ms) << 64) / u128::from(period_ms);
        let quota = otherwise.clone().filter_map(|rule| self.cpu_quota(rule)).min_by_key(rate);
        let of_user = (format!("user {}", user.name), own.and_then(|rule| self.cpu_quota(rule)).or(quota));
        let accounts =
            groups.clone().map(|rule| (format!("group {}", rule.name), self.cpu_quota(rule))).chain([of_user]);
        let quota =
            |(account, it): (_, Option<_>)| it.map(|(cpu_ms, period_ms)| CpuQuota { account, cpu_ms, period_ms });
        limits.cpu_quotas = accounts.filter_map(quota).collect();
        let at_once = otherwise.filter_map(|rule| rule.at_once).min();
        let of_user = (format!("user {}", user.name), own.and_then(|rule| rule.at_once).or(at_once));
        let accounts = groups.map(|rule| (format!("group {}", rule.name), rule.at_once)).chain([of_user]);
        limits.concurrency =
            accounts.filter_map(|(account, at_once)| Some(Concurrency { account, queries: at_once? })).collect();
        Ok(limits)
    }
}

impl Rule {
    fn has_member(&self, user: &User) -> bool {
        self.members.contains(&user.name) || user.groups.iter().flatten().any(|it| *it == self.name)
    }

    fn parse(table: toml::Table) -> Result<Self, String> {
        let mut rule = Self::default();
        for (key, value) in table {
            let wrong = |error: toml::de::Error| format!("{key}: {}", error.message());
            match key.as_str() {
                "name" => rule.name = value.try_into().map_err(wrong)?,
                "users" => rule.members = value.try_into().map_err(wrong)?,
                AT_ONCE => rule.at_once = Some(value.try_into::<std::num::NonZeroU32>().map_err(wrong)?.get()),
                CPU_LIMIT | CPU_PERIOD => {
                    let ms = milliseconds(value.try_into::<String>().map_err(wrong)?.trim()).filter(|&ms| ms > 0);
                    let ms = ms.ok_or_else(|| format!("{key} is a time above zero, such as '10m', '2h' or '1d'"))?;
                    *if key == CPU_LIMIT { &mut rule.cpu_limit_ms } else { &mut rule.cpu_period_ms } = Some(ms);
                }
                _ => {
                    let known = property(&key, &value.try_into::<String>().map_err(wrong)?).map_err(|it| it.message)?;
                    let (field, limit) = known.ok_or_else(|| format!("there is no limit '{key}'"))?;
                    let set = field(&mut rule.limits);
                    *set = Some(set.map_or(limit, |by_other_name| by_other_name.min(limit)));
                }
            }
        }
        Ok(rule)
    }
}

/// Whether a session property is one of the limits. It is an error if so and its value makes no sense.
pub fn is_limit(name: &str, value: &str) -> Result<bool, QueryError> {
    Ok(limits_planning(name, value)? || property(name, value)?.is_some())
}

/// Likewise, for those that are checked while a query is planned.
fn limits_planning(name: &str, value: &str) -> Result<bool, QueryError> {
    match name {
        PLANNING_TIME => planning_time(value).map(|_| true),
        _ if guards::is_guard(name) => guards::check_value(name, value).map(|()| true),
        _ => Ok(false),
    }
}

fn planning_time(value: &str) -> Result<Duration, QueryError> {
    let wrong = || QueryError::new(ErrorCode::BadRequest, format!("{PLANNING_TIME} is a time such as '30s'"));
    milliseconds(value.trim()).map(Duration::from_millis).ok_or_else(wrong)
}

/// Gives up `planning` if it takes longer than the session allows.
pub async fn within_planning_time<T>(
    session: &BTreeMap<String, String>,
    planning: impl Future<Output = Result<T, QueryError>>,
) -> Result<T, QueryError> {
    let Some(value) = session.get(PLANNING_TIME) else { return planning.await };
    let (limit, started) = (planning_time(value)?, Instant::now());
    match tokio::time::timeout(limit, planning).await {
        Ok(planned) if started.elapsed() <= limit => planned,
        _ => Err(QueryError::new(ErrorCode::ExceededTimeLimit, format!("planning took longer than {PLANNING_TIME}"))),
    }
}

fn property(name: &str, value: &str) -> Result<Option<(Field, u64)>, QueryError> {
    let Some((_, field, parse)) = PROPERTIES.into_iter().find(|(known, ..)| *known == name) else { return Ok(None) };
    let example = if name.ends_with("time") { "a time such as '30s', '10m' or '2h'" } else { "a size such as '20GB'" };
    let limit =
        parse(value.trim()).ok_or_else(|| QueryError::new(ErrorCode::BadRequest, format!("{name} is {example}")))?;
    Ok(Some((field, limit)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"
        default = { query_max_cpu_time = "1h", query_max_run_time = "10m", queries_at_once = 5 }
        group = [{ name = "etl", users = ["ann", "bob"], query_max_cpu_time = "2d", queries_at_once = 8 }]
        user = [{ name = "ann", query_max_cpu_time = "1.5s", query_max_result_size = "1PB" }]
    "#;

    fn limits(user: &str, session: &[(&str, &str)]) -> Result<Limits, QueryError> {
        Rules::parse(FILE)
            .unwrap()
            .limits(&User::named(user), &session.iter().map(|&(name, it)| (name.into(), it.into())).collect())
    }

    #[test]
    fn the_nearest_entry_counts_and_a_session_can_only_lower_it() {
        let cpu_ms = ["ann", "bob", "cat"].map(|user| limits(user, &[]).unwrap().cpu_ms.unwrap());
        assert_eq!(cpu_ms, [1500, 172_800_000, 3_600_000]);
        let session = [("query_max_cpu_time", "1d"), ("query_max_run_time", "5 s"), (UNREAD, "2GB")];
        let anns = limits("ann", &session).unwrap();
        assert_eq!((anns.cpu_ms, anns.run_ms), (Some(1500), Some(5000)));
        assert_eq!((anns.result_bytes, anns.unread_bytes), (Some(1 << 50), Some(2 << 30)));
        let at_once = Vec::from_iter(anns.concurrency.iter().map(|it| (it.account.as_str(), it.queries)));
        assert_eq!(at_once, [("group etl", 8), ("user ann", 5)]);
    }

    #[test]
    fn a_group_that_a_user_may_be_in_takes_away_and_gives_nothing() {
        let file = r#"
            default = { query_max_run_time = "10m" }
            group = [
                { name = "guests", query_max_cpu_time = "1s", queries_at_once = 2 },
                { name = "etl", users = ["bob"], query_max_cpu_time = "2s", query_max_run_time = "1d" },
            ]
            user = [{ name = "ann", query_max_cpu_time = "3s", queries_at_once = 9 }]
        "#;
        let of = |name: &str, groups| {
            let user = User { groups, ..User::named(name) };
            let limits = Rules::parse(file).unwrap().limits(&user, &BTreeMap::new()).unwrap();
            (limits.cpu_ms, limits.run_ms.unwrap(), Vec::from_iter(limits.concurrency.iter().map(|it| it.queries)))
        };
        assert_eq!(of("cat", Some(Vec::new())), (None, 600_000, vec![]));
        assert_eq!(of("cat", None), (Some(1000), 600_000, vec![2]));
        assert_eq!(of("bob", None), (Some(2000), 86_400_000, vec![2]));
        assert_eq!(of("ann", None), (Some(3000), 600_000, vec![9]));
    }

    #[test]
    fn a_cpu_quota_is_for_a_whole_group_and_otherwise_for_each_user() {
        let file = r#"
            default = { hard_cpu_limit = "5s", cpu_quota_period = "1m" }
            group = [{ name = "etl", users = ["ann"], hard_cpu_limit = "9s", cpu_quota_period = "1h" }]
            user = [{ name = "ann", hard_cpu_limit = "7s" }]
        "#;
        let of = |name: &str, groups| {
            let limits = Rules::parse(file).unwrap().limits(&User { groups, ..User::named(name) }, &BTreeMap::new());
            let quotas = limits.unwrap().cpu_quotas.into_iter();
            Vec::from_iter(quotas.map(|it| format!("{} {} {}", it.account, it.cpu_ms, it.period_ms)))
        };
        assert_eq!(of("ann", Some(Vec::new())), ["group etl 9000 3600000", "user ann 7000 60000"]);
        assert_eq!(of("bob", Some(Vec::new())), ["user bob 5000 60000"]);
        assert_eq!(of("bob", None), ["user bob 9000 3600000"]);
        for slip in ["default.hard_cpu_limit = '1h'", "default.cpu_quota_period = '0s'", "default.hard_cpu_limit = 1"] {
            assert!(Rules::parse(slip).is_err(), "{slip}");
        }
        assert!(limits("ann", &[(CPU_LIMIT, "1d")]).is_err());
    }

    #[test]
    fn a_slip_is_refused_by_name() {
        for slip in ["default.query_max_cpu = '1s'", "default.query_max_cpu_time = '1'", "[[user]]", "[users]"] {
            assert!(Rules::parse(slip).is_err(), "{slip}");
        }
        assert!(limits("ann", &[(AT_ONCE, "9")]).is_err() && limits("ann", &[("query_max_run_time", "-1s")]).is_err());
    }
}
