//! The path from text to plan: parse, pin, bind, optimize.

use datafusion::logical_expr::{Expr, LogicalPlan};
use holdfast_connector::Request::CreateView;
use holdfast_connector::{CompactionSource, TableName, WritePlan, has_files, snapshot_id_of, with_all_statistics};
use holdfast_functions::{Clock, Context, Flag, Locale, Zone};
use holdfast_plan::write::WriteSpec;
use holdfast_protocol::{Access, Change, Column, ErrorCode, QueryContext, QueryError};
use itertools::Itertools;

use crate::bind::{
    Bound, PinnedTables, bind, bind_compaction, bind_row_changes, bind_with_signature, bind_write, mentions,
    output_columns, reading_of,
};
use crate::limits::Memory;
use crate::optimize::{
    Capacity, avoid_cliffs, declare_recursions_nullable, guard_risky_conditions, guard_risky_items, optimize,
    share_scans,
};
use crate::pin::{pin, reached};
use crate::plan::{Plans, SharedPlan};
use crate::statement::{self, Description, Mode, Request, guards};
use crate::syntax::ast::WriteAction;
use crate::syntax::{SqlError, calls, with_portable_casts};
use crate::{PlanKey, Tables, WriteTarget, classify, limits, metadata, reads};

pub struct Analyzed {
    /// Already optimized. Under `EXPLAIN`, the plan of the query that is explained.
    pub plan: LogicalPlan,
    /// The subplans that it materializes, each after those that it reads.
    pub shared: Vec<SharedPlan>,
    /// What SQL calls the plan's columns and their types, which Arrow's names and types do not say.
    pub columns: Vec<Column>,
    pub mode: Mode,
    /// Present if the statement writes.
    pub change: Option<Change>,
    /// Where the plan's rows go. A change without this needs no worker, and its plan is a stand-in.
    pub write: Option<WriteSpec>,
    /// All but the clearance and the credential, which only the caller knows.
    pub access: Access,
    /// Whether it, a view or a rule calls `current_groups()`, so that any group of its user may have shaped the result.
    pub reads_groups: bool,
    /// Whether it has a reuse scope, only reads tables of files, and calls no random function. A hit tells that nothing
    /// has changed beneath a barrier, so a rule must allow it for each of those.
    pub may_reuse: bool,
    /// Whether its plan depends on the moment of its start, and not only on the date.
    pub reads_clock: bool,
    listings: Vec<metadata::Demand>,
    /// `plan` and `shared`, for [`Self::with_late_filter`].
    plans: Option<Plans>,
}

/// A query whose filter picks among the groups of an aggregate, so that all viewers can share the work beneath.
pub struct LateFiltered {
    pub analyzed: Analyzed,
    /// The stored columns that the filter reads.
    pub columns: Vec<String>,
    /// The filter, over those columns.
    pub filter: Expr,
    /// Whether the query groups by all of those anyway.
    pub adds_no_key: bool,
}

impl Analyzed {
    /// Another plan with the same result. `None` unless it may reuse work, and cannot fail on a hidden row.
    pub fn with_late_filter(&self) -> Option<LateFiltered> {
        let late = self.plans.clone().filter(|_| self.may_reuse)?.with_late_filter().ok()??;
        let analyzed = Self {
            plan: late.plans.root,
            shared: late.plans.shared,
            columns: self.columns.clone(),
            access: self.access.clone(),
            change: None,
            write: None,
            listings: Vec::new(),
            plans: None,
            ..*self
        };
        Some(LateFiltered { analyzed, columns: late.columns, filter: late.filter, adds_no_key: late.adds_no_key })
    }
}

/// Plans one statement, against the snapshots that its tables have at this moment. It changes nothing.
pub async fn analyze(
    sql: &str,
    tables: &dyn Tables,
    query: &QueryContext,
    locale: Locale,
    capacity: Capacity,
) -> Result<Analyzed, QueryError> {
    analyze_pinned(pin_statement(sql, tables, query, locale).await?, tables, capacity).await
}

/// A statement that has been parsed, and whose tables have been pinned with its user's rights.
pub struct Pinned {
    request: Request,
    pinned: Result<PinnedTables, QueryError>,
    context: Context,
    memory: Memory,
    /// Whether it has a reuse scope, and neither writes nor describes.
    seeks_reuse: bool,
}

impl Pinned {
    /// As in [`Analyzed::access`].
    pub fn access(&self) -> Access {
        self.pinned.as_ref().map(|pinned| access(&self.request, pinned, &self.context)).unwrap_or_default()
    }

    /// Whether the rules let it share work with other users: it reads no restricted table, or only by rules that allow reuse.
    pub fn may_share(&self) -> bool {
        self.pinned.iter().flat_map(reached).all(|(_, table)| table.allows_reuse || !table.is_restricted())
    }

    /// Fails if a table could not be pinned, and plans nothing.
    pub fn check(self) -> Result<(), QueryError> {
        let Self { request, pinned, memory, .. } = self;
        // Dropping the trees is recursive.
        memory.run(move || {
            drop(request);
            pinned.map(drop)
        })
    }

    /// `sql` is the text that it was made from. `None` if its plan can be of no use to another statement.
    pub fn plan_key(&self, sql: &str) -> Option<PlanKey> {
        let pinned = self.pinned.as_ref().ok().filter(|_| self.seeks_reuse)?;
        PlanKey::new(sql, pinned, &self.context)
    }
}

/// The first half of [`analyze`].
pub async fn pin_statement(
    sql: &str,
    tables: &dyn Tables,
    query: &QueryContext,
    locale: Locale,
) -> Result<Pinned, QueryError> {
    let (mut context, memory) = (context_of(query, tables)?, Memory::new());
    let (request, names) = memory.run(|| {
        let request = statement::resolve(sql, &context)?;
        let names = mentions(&request.query, &context).map_err(|error| error.render(&request.sql))?;
        Ok((request, names))
    })?;
    // To define or describe a view computes nothing.
    if request.description.is_none() && request.write.as_ref().is_none_or(|write| write.runs_its_query()) {
        context.locale = locale;
    }
    if let Some([catalog, schema]) = &request.schema {
        metadata::check_schema(catalog, schema, tables).await?;
    }
    let pinned = match check_target(&request, tables, &context).await {
        Ok(()) => pin(names, tables, &context, &request.sql, &memory).await,
        Err(denied) => Err(denied),
    };
    let seeks_reuse = query.reuse_scope.is_some() && request.write.is_none() && request.description.is_none();
    Ok(Pinned { request, pinned, context, memory, seeks_reuse })
}

/// The second half of [`analyze`].
pub async fn analyze_pinned(pinned: Pinned, tables: &dyn Tables, capacity: Capacity) -> Result<Analyzed, QueryError> {
    let access = pinned.access();
    let Pinned { request, pinned, context, memory, seeks_reuse } = pinned;
    let (clock, is_random) = (context.clock.clone(), context.is_random.clone());
    let is_read_of_files = pinned.as_ref().is_ok_and(reads_only_files);
    let is_reuse_allowed = pinned.as_ref().is_ok_and(barriers_allow_reuse);
    let (pinned, shows_plan) = (with_statistics(pinned, &request).await, request.shows_plan());
    let reads_groups = pinned.as_ref().is_ok_and(|pinned| reads_groups(&request, pinned));
    let analyzed = match request.write {
        Some(ref write) => {
            let target =
                write.target(&context).ok().filter(|_| request.mode == Mode::Run && request.description.is_none());
            let repeat =
                target.map(|target| Repeat { target, kind: write.kind().to_owned(), has_rows: write.has_rows() });
            match (analyze_write(request, pinned, tables, context.clone(), capacity, &memory).await, repeat) {
                (Err(error), Some(repeat)) => repeat.analyze(error, tables, &context, capacity, &memory).await?,
                (analyzed, _) => analyzed?,
            }
        }
        // Even dropping the tree is recursive, so it is a step whatever became of the tables.
        None => memory.run(move || plan(&request, &pinned?, &context, capacity))?,
    };
    if access.has_barrier && shows_plan {
        let message =
            "a plan would tell of what a view or a rule leaves out; it needs the right to read all of the tables";
        return Err(QueryError::new(ErrorCode::PermissionDenied, message));
    }
    for listing in &analyzed.listings {
        listing.fill(tables, &memory).await.map_err(|error| access.conceal(error))?;
    }
    let may_reuse = seeks_reuse && is_read_of_files && !is_random.is_raised() && is_reuse_allowed;
    Ok(Analyzed { access, reads_groups, may_reuse, reads_clock: clock.was_read(), ..analyzed })
}

/// `SHOW STATS` is worth reading all the metadata of the tables that it names.
async fn with_statistics(
    mut pinned: Result<PinnedTables, QueryError>,
    request: &Request,
) -> Result<PinnedTables, QueryError> {
    if let (Ok(tables), Some(Description::Statistics)) = (&mut pinned, &request.description) {
        for table in tables.values_mut() {
            let conceal = |error: QueryError| if table.is_restricted() { error.concealed() } else { error };
            if let Some(provider) = with_all_statistics(&*table.provider).await.map_err(conceal)? {
                table.provider = provider;
            }
        }
    }
    pinned
}

/// By the name that is given, which asks no catalog, and then by the table's other names.
async fn check_target(request: &Request, tables: &dyn Tables, context: &Context) -> Result<(), QueryError> {
    let Some(write) = &request.write else { return Ok(()) };
    write.check_access(tables, context, &request.sql)?;
    let target = write.target(context).map_err(|error| error.render(&request.sql))?;
    if !target.table.is_empty() {
        tables.find_aliases(&target).await?;
    }
    write.check_access(tables, context, &request.sql)
}

fn access(request: &Request, pinned: &PinnedTables, context: &Context) -> Access {
    let tables = reached(pinned).into_iter().map(|(_, table)| table).collect_vec();
    let target = request.write.as_ref().and_then(|write| write.target(context).ok());
    let target =
        target.map(|name| [name.catalog, name.schema, name.table].iter().filter(|it| !it.is_empty()).join("."));
    Access {
        has_barrier: tables.iter().any(|table| table.is_barrier()),
        has_hidden_columns: tables.iter().any(|table| table.is_restricted()),
        tables: tables.iter().map(|table| table.path.join(".")).sorted().dedup().collect(),
        snapshots: tables.iter().filter_map(|table| snapshot_id_of(table.provider.as_ref())).sorted().dedup().collect(),
        target: request.write.as_ref().and_then(|write| write.place()).map(str::to_owned).or(target),
        ..Access::default()
    }
}

fn reads_only_files(pinned: &PinnedTables) -> bool {
    reached(pinned).iter().all(|(_, table)| table.expansion.is_some() || has_files(table.provider.as_ref()))
}

/// A sealed rule keeps a query's time from telling of hidden rows, which a hit would undo.
fn barriers_allow_reuse(pinned: &PinnedTables) -> bool {
    let tables = reached(pinned).into_iter().map(|(_, table)| table);
    !tables.clone().any(|table| table.is_barrier())
        || tables.into_iter().all(|table| !table.is_sealed && (table.allows_reuse || !table.is_barrier()))
}

fn reads_groups(request: &Request, pinned: &PinnedTables) -> bool {
    let tables = reached(pinned);
    let views = tables.iter().flat_map(|(_, table)| &table.expansion).map(|view| &*view.query);
    let rules = tables.iter().flat_map(|(_, table)| &table.policy).flat_map(|it| it.expressions()).map(|it| &it.query);
    views.chain(rules).chain([&*request.query]).any(|query| calls(query, "current_groups"))
}

/// Fails if the statement cannot be parsed, or writes what its user may not. It asks no catalog.
pub fn check_write(sql: &str, tables: &dyn Tables, query: &QueryContext) -> Result<(), QueryError> {
    let context = context_of(query, tables)?;
    Memory::new().run(|| {
        let Request { write, sql, .. } = statement::resolve(sql, &context)?;
        write.map_or(Ok(()), |write| write.check_access(tables, &context, &sql))
    })
}

/// A new table's columns come from its query, and the query's last steps from the table, so that is bound twice.
async fn analyze_write(
    request: Request,
    pinned: Result<PinnedTables, QueryError>,
    tables: &dyn Tables,
    context: Context,
    capacity: Capacity,
    memory: &Memory,
) -> Result<Analyzed, QueryError> {
    let (request, pinned, context, target, asked) = memory.run(move || {
        let (write, pinned) = (request.write.as_ref().expect("the caller has checked"), pinned?);
        let render = |error: SqlError| error.render(&request.sql);
        if request.mode == Mode::ExplainAnalyze {
            return Err(render(SqlError::not_supported(
                write.name.span(),
                "EXPLAIN ANALYZE of a statement that writes",
            )));
        }
        let columns = write.takes_columns().then(|| output_columns(&request.query, &pinned, &context)).transpose();
        let mut asked =
            columns.and_then(|it| write.request(&it.unwrap_or_default(), &pinned, &context)).map_err(render)?;
        if let (CreateView { view, .. }, Some(words)) = (&mut asked, &request.query.join_words) {
            let (reading, _) = reading_of(&request.query, &pinned, &context).map_err(render)?;
            words.spell_out(&mut view.sql, reading.join_words.is_none());
        }
        if let CreateView { view, .. } = &mut asked {
            view.sql = with_portable_casts(&view.sql).map_err(|error| error.render(&view.sql))?;
        }
        let target = write.target(&context).map_err(render)?;
        Ok((request, pinned, context, target, asked))
    })?;
    let planned = plan_change(&request, &target, asked, tables, &context).await;
    let planned = async { choose_files(planned?, &request, &pinned, &context, memory).await }.await;
    memory.run(move || {
        let ((mut plan, compacted), write) = (planned?, request.write.as_ref().expect("the caller has checked"));
        if !write.runs_its_query() {
            plan.take_layout();
        } else if matches!(write.action, WriteAction::CreateTable(_))
            && plan.changes_anything()
            && plan.layout().is_none()
        {
            let refusal = SqlError::not_supported(write.name.span(), "writing rows to an external table");
            return Err(refusal.render(&request.sql));
        }
        let finish = |bound: Result<Bound, SqlError>| {
            answer(&request, bound.map_err(|error| error.render(&request.sql))?, &pinned, &context, capacity)
        };
        let analyzed = match (&write.action, plan.layout()) {
            (WriteAction::ChangeRows(changes), _) if plan.changes_anything() => {
                let bound = bind_row_changes(changes, &request.query, plan.as_mut(), &pinned, &context);
                let (bound, finder) = bound.map_err(|error| error.render(&request.sql))?;
                let as_bound = bound.plans.clone();
                let analyzed = finish(Ok(bound))?;
                let scans = reads::of_statement(as_bound, finder.as_ref());
                plan.record_scans(&scans.map_err(|error| classify(&error))?);
                analyzed
            }
            (_, Some(layout)) if let Some(files) = &compacted => {
                finish(bind_compaction(files, layout, &pinned, &context))?
            }
            (_, Some(layout)) => finish(bind_write(write, &request.query, layout, &pinned, &context))?,
            (_, None) => {
                finish(bind(&statement::resolve(statement::write::COUNT, &context)?.query, &pinned, &context))?
            }
        };
        if request.mode != Mode::Run || request.description.is_some() {
            return Ok(analyzed);
        }
        if write.runs_its_query() {
            record_reads(plan.as_mut(), &target, &pinned, &context)?;
        }
        let (kind, token) = (write.kind().to_owned(), plan.token().to_owned());
        let change = Change { kind, token, has_rows: write.has_rows(), intent: plan.encode()? };
        Ok(Analyzed { change: Some(change), write: plan.take_layout().map(|layout| layout.spec), ..analyzed })
    })
}

/// A write that cannot be bound. It may have been made before a restore, and its tables dropped or changed since.
struct Repeat {
    target: TableName,
    kind: String,
    has_rows: bool,
}

impl Repeat {
    /// A statement with nothing left to do if its catalog knows the request, and otherwise the `error`.
    async fn analyze(
        self,
        error: QueryError,
        tables: &dyn Tables,
        context: &Context,
        capacity: Capacity,
        memory: &Memory,
    ) -> Result<Analyzed, QueryError> {
        if error.code.retryable() || error.code == ErrorCode::PermissionDenied {
            return Err(error);
        }
        // Any request will do, since a repeat is known before its request is looked at.
        let planned = tables.plan_write(&self.target, holdfast_connector::Request::Insert).await;
        let Some(repeated) = planned.ok().filter(|it| it.is_repeat()) else {
            return Err(error);
        };
        let Self { kind, has_rows, .. } = self;
        let change = Change { kind, token: repeated.token().to_owned(), has_rows, intent: repeated.encode()? };
        let count = || {
            plan(&statement::resolve(statement::write::COUNT, context)?, &PinnedTables::default(), context, capacity)
        };
        Ok(Analyzed { change: Some(change), ..memory.run(count)? })
    }
}

/// Asks the catalog for the intent, and checks the user's rights to the columns that this shows.
async fn plan_change(
    request: &Request,
    target: &TableName,
    asked: holdfast_connector::Request,
    tables: &dyn Tables,
    context: &Context,
) -> Result<Box<dyn WritePlan>, QueryError> {
    if matches!(asked, holdfast_connector::Request::Unload(_)) {
        return tables.plan_write(target, asked).await;
    }
    metadata::check_catalog(&target.catalog, tables)?;
    let plan = tables.plan_write(target, asked).await?;
    // Only now is it certain which table the name means.
    request.write.iter().try_for_each(|write| write.check_access(tables, context, &request.sql))?;
    check_cascade(plan.as_ref(), tables).await?;
    if request.write.as_ref().is_some_and(|write| write.inserts()) {
        check_unfilled_columns(target, plan.as_ref(), tables)?;
    }
    if request.shows_plan() {
        check_explained_columns(target, plan.as_ref(), tables)?;
    }
    Ok(plan)
}

/// For `optimize`, also gives the files to rewrite, if there are any. Its `WHERE` only serves to prune files.
async fn choose_files(
    mut plan: Box<dyn WritePlan>,
    request: &Request,
    pinned: &PinnedTables,
    context: &Context,
    memory: &Memory,
) -> Result<(Box<dyn WritePlan>, Option<CompactionSource>), QueryError> {
    if !plan.changes_anything()
        || !request.write.as_ref().is_some_and(|it| matches!(&it.action, WriteAction::Execute(it) if it.reads_rows()))
    {
        return Ok((plan, None));
    }
    let read = memory.run(|| {
        let bound = bind(&request.query, pinned, context).map_err(|error| error.render(&request.sql))?;
        let scans = reads::of_statement(bound.plans, None).map_err(|error| classify(&error))?;
        let refused =
            || QueryError::new(ErrorCode::NotSupported, "a subquery in the WHERE of optimize is not supported");
        scans.into_iter().at_most_one().ok().filter(|_| pinned.len() == 1).ok_or_else(refused)
    })?;
    let table = pinned.values().next().expect("its query names the table");
    plan.choose_files(table.provider.as_ref(), read).await.map(|chosen| (plan, chosen))
}

/// Tells the intent of each table whose current rows the query reads. To read an old version is a deliberate restore,
/// which no later change conflicts with.
fn record_reads(
    plan: &mut dyn WritePlan,
    target: &TableName,
    pinned: &PinnedTables,
    context: &Context,
) -> Result<(), QueryError> {
    for (mention, table) in reached(pinned) {
        if mention.as_of.as_ref().is_none_or(|as_of| as_of.is_current(context.clock.now_us().div_euclid(1000))) {
            let has_same_name = table.path.iter().eq([&target.catalog, &target.schema, &target.table]);
            plan.record_read(table.provider.as_ref(), has_same_name)?;
        }
    }
    Ok(())
}

/// To drop a schema with all in it takes the right to drop each. The error names none, since the user may not see it.
async fn check_cascade(plan: &dyn WritePlan, tables: &dyn Tables) -> Result<(), QueryError> {
    for name in plan.cascades_to() {
        tables.find_aliases(&name).await?;
        tables.check_write(WriteTarget::Table(&name)).map_err(|denied| {
            QueryError::new(denied.code, format!("the schema {plan} has a table or a view that you may not drop"))
        })?;
    }
    Ok(())
}

/// A column that needs a value gets none from a user who may not write it, and the error for that would name it.
fn check_unfilled_columns(table: &TableName, plan: &dyn WritePlan, tables: &dyn Tables) -> Result<(), QueryError> {
    let Some(layout) = plan.layout() else { return Ok(()) };
    let stored = layout.spec.schema.decode().map_err(|error| classify(&error))?;
    let needed =
        layout.columns.iter().zip(stored.fields()).filter(|(it, field)| it.has_default || !field.is_nullable());
    let needed = needed.map(|(column, _)| column.name.clone()).collect_vec();
    tables.check_write(WriteTarget::Rows { table, columns: Some(&needed) }).map_err(|denied| {
        QueryError::new(denied.code, format!("{table} needs a value for a column that you may not write"))
    })
}

/// The plan of a write names every column of its table, and says by which it is partitioned.
fn check_explained_columns(table: &TableName, plan: &dyn WritePlan, tables: &dyn Tables) -> Result<(), QueryError> {
    let columns = plan.layout().into_iter().flat_map(|layout| &layout.columns).map(|column| column.name.clone());
    let unread = columns.filter(|column| !tables.shows_column(table, column)).collect_vec();
    if unread.is_empty() {
        return Ok(());
    }
    tables
        .check_write(WriteTarget::Rows { table, columns: Some(&unread) })
        .map_err(|denied| QueryError::new(denied.code, format!("a plan would name the hidden columns of {table}")))
}

fn context_of(query: &QueryContext, tables: &dyn Tables) -> Result<Context, QueryError> {
    let unknown = || QueryError::new(ErrorCode::BadRequest, format!("there is no time zone '{}'", query.time_zone));
    Ok(Context {
        is_tried: false,
        is_strict: false,
        zone: Zone::parse(&query.time_zone).ok_or_else(unknown)?,
        locale: Locale::default(),
        clock: Clock::at(query.accepted_at_us),
        is_random: Flag::default(),
        user: query.user.clone(),
        groups: tables.user_groups().map(Into::into),
        catalog: query.catalog.to_lowercase(),
        schema: query.schema.to_lowercase(),
        view_schema: None,
    })
}

fn plan(
    request: &Request,
    tables: &PinnedTables,
    context: &Context,
    capacity: Capacity,
) -> Result<Analyzed, QueryError> {
    let is_prepared = matches!(request.description, Some(Description::Input | Description::Output));
    let bind = if is_prepared { bind_with_signature } else { bind };
    let bound = bind(&request.query, tables, context).map_err(|error| error.render(&request.sql))?;
    answer(request, bound, tables, context, capacity)
}

fn answer(
    request: &Request,
    bound: Bound,
    tables: &PinnedTables,
    context: &Context,
    capacity: Capacity,
) -> Result<Analyzed, QueryError> {
    let render = |error: SqlError| error.render(&request.sql);
    if matches!(request.description, None | Some(Description::Io)) {
        guards::check_partition_filters(&bound.plans, tables)?;
    }
    match &request.description {
        Some(description) => {
            let table = tables.values().next();
            if matches!(description, Description::View(_)) && table.is_some_and(|table| table.is_restricted()) {
                return Err(QueryError::new(
                    ErrorCode::PermissionDenied,
                    "you may not read all of the view's columns and rows",
                ));
            }
            let answer = statement::resolve(&description.query(request, &bound, tables, context)?, context)?;
            plan(&Request { mode: request.mode, ..answer }, tables, context, capacity)
        }
        None => optimized(bound, request, capacity).map_err(render),
    }
}

fn optimized(Bound { plans, columns, .. }: Bound, request: &Request, capacity: Capacity) -> Result<Analyzed, SqlError> {
    plans.iter().try_for_each(limits::check_plan)?;
    let plans = share_scans(plans.optimize(optimize)?)?.rewrite(|plan, _| guard_risky_items(plan))?;
    let plans = plans.rewrite(|plan, materializer| avoid_cliffs(plan, materializer, capacity))?;
    let plans = plans.rewrite(|plan, _| declare_recursions_nullable(guard_risky_conditions(plan)?))?;
    let Plans { root, shared, .. } = plans.clone();
    let all = || shared.iter().map(|shared| &shared.plan).chain([&root]);
    limits::check_constants(all())?;
    let listings = metadata::demands(all())?;
    let (access, reads_groups, may_reuse, reads_clock) = Default::default();
    Ok(Analyzed {
        plan: root,
        shared,
        columns,
        mode: request.mode,
        change: None,
        write: None,
        access,
        reads_groups,
        may_reuse,
        reads_clock,
        listings,
        plans: Some(plans),
    })
}
