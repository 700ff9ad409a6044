//! A task that reads its splits from another stage's output scans what it would have scanned from a list.

use std::collections::HashMap;

use datafusion::arrow::array::RecordBatch;
use holdfast_plan::body::{Action, Assignment, Body, Operator, Port, SplitSource};
use holdfast_plan::split::{Split, Splits};
use holdfast_plan::template::EncodedSchema;
use holdfast_protocol::{QueryError, Read, Stage, codec};

use crate::harness::{World, printed, single};

const PORT: Port = 100;

/// Runs a stage of one task and one scan, but gives it its splits as `rows` of an input.
async fn scan_from_input(stage: &Stage, rows: Vec<RecordBatch>) -> Result<Vec<String>, QueryError> {
    let mut body: Body = codec::decode(&stage.body).unwrap();
    let mut scan = &mut body.root;
    while !scan.inputs.is_empty() {
        scan = &mut scan.inputs[0];
    }
    let Action::Scan { splits, .. } = &mut scan.action else { panic!("the stage does not begin with a scan") };
    *splits = SplitSource::Input;
    let read = Action::Read { port: PORT, schema: EncodedSchema::encode(&Splits::schema()).unwrap() };
    scan.inputs.push(Operator::new(scan.node, read, Vec::new()));
    body.inputs.push(PORT);

    let mut stage = Stage { body: codec::encode(&body), inputs: vec![stage.id], ..stage.clone() };
    stage.tasks[0].splits = codec::encode(&Assignment::default());
    stage.tasks[0].reads.push(Read { producers: 0..1, partitions: 0..1 });
    let (runner, outputs) = (single(), HashMap::from([(stage.id, [vec![rows]].into())]));
    Ok(printed(&runner.run_stage(&stage, &outputs, &runner.task_env()).await?[0][0]))
}

#[tokio::test]
async fn splits_from_an_input_give_the_same_rows_in_the_same_order() {
    let world = World::new().await;
    let listed = world.run(&single(), "select id, s from facts where g = 2").await;
    let ([stage], expected) = (&listed.stages[..], printed(&listed.batches)) else { panic!("it has several stages") };
    assert_eq!(expected.len(), 600);

    let assignment: Assignment = codec::decode(&stage.tasks[0].splits).unwrap();
    let mut extents: Vec<Split> = assignment.splits[0].1.iter().flat_map(Split::extents).collect();
    extents.reverse();
    let lists: Vec<_> = extents.chunks(2).map(|some| (0, Splits(some.to_vec()))).collect();
    let rows: Vec<_> = lists.chunks(2).map(|some| Splits::to_rows(some.to_vec())).collect();
    assert!(rows.len() > 1);
    assert_eq!(scan_from_input(stage, rows).await.unwrap(), expected);

    assert!(scan_from_input(stage, Vec::new()).await.unwrap().is_empty());
    assert!(scan_from_input(stage, listed.batches.clone()).await.is_err());
}
