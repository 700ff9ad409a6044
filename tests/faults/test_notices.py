"""A worker with a notice takes no more tasks, saves what is needed, serves reads to the end and says goodbye."""

import re
import signal

import pytest

from harness import wait_until
from harness.services.metadata import MetadataService
from harness.workloads.stalled import StalledScan


def wait_until_draining(scan: StalledScan) -> None:
    wait_until(lambda: scan.client.nodes()[scan.holder.id]["state"] == "draining", "the coordinator to hear")


@pytest.mark.parametrize("has_peers", [True, False])
@pytest.mark.parametrize("source", ["http", "sigterm"])
def test_a_drained_worker_costs_none_of_its_finished_tasks(source, has_peers, stalled_scan, tpch_oracle):
    scan = stalled_scan("drain", notice_seconds=600)
    if has_peers:
        scan.add_workers()
    assert not scan.saved()

    if source == "http":
        scan.holder.notice(600)
    else:
        scan.holder.process.signal(signal.SIGTERM)
    wait_until_draining(scan)
    scan.wait_until_saved()
    # The deadline comes while every output is still needed, so all of them are read from the store.
    scan.holder.notice(0)

    assert scan.holder.process.wait() == 0
    if not has_peers:
        scan.cluster.wait_until_gone(scan.holder)
        scan.add_workers()
    assert not scan.finish(tpch_oracle) & scan.won
    # If peers have taken over all its outputs, its leaving is no mark of this query's.
    drained = scan.client.profile(scan.query).marked("drained")
    assert drained == [scan.holder.id] or (has_peers and not drained)
    assert not any(scan.holder.data_dir.iterdir())


def test_a_draining_worker_serves_reads_takes_no_tasks_and_leaves_when_done(stalled_scan, tpch_oracle):
    scan = stalled_scan("lineage")
    scan.add_workers()
    scan.holder.notice(600)
    wait_until_draining(scan)
    before = {attempt.task for attempt in scan.client.profile(scan.query).where(worker=scan.holder.id)}

    # Under `lineage` nothing is saved, so the readers can only have had these outputs from the holder.
    assert not scan.finish(tpch_oracle) & scan.won
    assert {attempt.task for attempt in scan.client.profile(scan.query).where(worker=scan.holder.id)} == before
    assert scan.holder.process.wait() == 0


@pytest.mark.parametrize("detectors", ["patient", "default"])
def test_what_cannot_finish_in_time_is_handed_back_and_not_lost(detectors, stalled_scan, tpch_oracle):
    scan = stalled_scan("drain")
    scan.add_workers()

    scan.holder.notice(8)
    assert scan.holder.process.wait() == 0
    scan.cluster.wait_until_gone(scan.holder)

    ends = {attempt.end for attempt in scan.client.profile(scan.query).where(worker=scan.holder.id)}
    if detectors == "patient":
        assert "returned" in ends
    assert "running" not in ends
    scan.finish(tpch_oracle)


def test_a_drain_cut_short_is_only_a_loss(stalled_scan, tpch_oracle):
    # At this rate the outputs would take minutes to upload.
    scan = stalled_scan("drain", bandwidth="100KB")
    scan.add_workers()
    scan.holder.notice(600)
    wait_until(scan.saved, "the first output to be saved")

    scan.holder.kill()

    lost = scan.won - scan.saved().keys()
    assert lost
    assert lost <= scan.finish(tpch_oracle)


@pytest.mark.parametrize("cloud", ["aws", "gcp", "azure"])
def test_a_notice_from_the_metadata_service(cloud, stalled_scan, tpch_oracle):
    with MetadataService(cloud) as metadata:
        scan = stalled_scan("drain", notice_source=cloud, metadata_url=metadata.url, cluster_secret="not-for-the-cloud")
        scan.add_workers()
        wait_until(lambda: metadata.polls >= 4, "a few polls")
        assert scan.holder.metric("draining") == 0

        metadata.give_notice(120)
        wait_until_draining(scan)

        assert not scan.finish(tpch_oracle) & scan.won
        assert scan.holder.process.wait() == 0
        remaining = float(scan.holder.process.log.read_text().partition('"remaining_s":')[2].partition(",")[0])
        assert remaining == 30 if cloud == "gcp" else 30 < remaining <= 120
        assert not any("holdfast" in header for header in metadata.headers_seen)


def test_aws_is_asked_without_a_token_that_never_arrives_and_a_refusal_of_that_is_shown(new_cluster, tpch):
    with MetadataService("aws") as metadata:
        metadata.gives_token = metadata.requires_token = False
        cluster = new_cluster(tpch, worker={"notice_source": "aws", "metadata_url": metadata.url}).start(1, 1)
        client, worker = cluster.client(), cluster.workers[0]
        assert client.nodes()[worker.id]["zone"] == "us-east-1b"

        metadata.requires_token = True
        wait_until(lambda: client.nodes()[worker.id]["notice_source_fails"], "the failure to be shown")
        metadata.requires_token = False
        wait_until(lambda: not client.nodes()[worker.id]["notice_source_fails"], "the recovery to be shown")
        metadata.give_notice(120)
        assert worker.process.wait() == 0


def test_a_second_notice_from_azure_brings_the_deadline_forward(stalled_scan, tpch_oracle):
    def notices() -> list[float]:
        return [float(it) for it in re.findall(r'"remaining_s":([\d.]+)', scan.holder.process.log.read_text())]

    with MetadataService("azure") as metadata:
        scan = stalled_scan("drain", notice_source="azure", metadata_url=metadata.url)
        scan.add_workers()
        metadata.give_notice(900)
        wait_until_draining(scan)
        polls = metadata.polls
        wait_until(lambda: metadata.polls >= polls + 2, "the same notice to be read again")
        metadata.give_notice(120)
        wait_until(lambda: notices()[-1] <= 120, "the second notice")
        assert len(notices()) == 2
        scan.finish(tpch_oracle)


def test_what_a_notice_is_too_short_to_save_is_made_again_at_once(stalled_scan, tpch_oracle):
    scan = stalled_scan("drain")
    scan.add_workers()

    scan.holder.notice(0.35)

    wait_until(lambda: scan.cluster.coordinators[0].events("output_doomed") > 0, "the owner to hear")
    assert scan.finish(tpch_oracle) & scan.won
