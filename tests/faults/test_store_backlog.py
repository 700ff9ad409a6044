"""A request that times out costs no saved output, however long its reader takes to come back to it."""

import pytest

from harness import wait_until

# One reader, which asks the store for a few large outputs at a time.
ONE_READER = {"partition_bytes": "1GiB"}
# More than 32 small outputs would be restored to a worker first.
FEW_OUTPUTS = {"split_bytes": "1MiB"}
RESTORE = {"restore_for_readers": 1}


@pytest.mark.parametrize("is_restored", [False, True], ids=["read directly", "restored"])
def test_an_output_is_kept_while_its_reader_works_through_the_others(stalled_scan, s3, proxy, tpch_oracle, is_restored):
    scan = stalled_scan("write-through", coordinator=ONE_READER | (RESTORE if is_restored else FEW_OUTPUTS))
    owner, first = scan.cluster.coordinators[0], scan.saved()[min(scan.won)]
    scan.add_workers(1)

    # The read of the first output waits for twice its timeout, and those of the others take about half a minute.
    rate = sum(s3.objects(f"{scan.cluster.store}/outputs").values()) / 30
    proxy.set(bytes_per_s=rate)
    # A restore begins as soon as the holder is lost, so the output is held before that, and the scan until then.
    proxy.hold(first, "/lineitem/11.parquet")
    scan.holder.kill()
    proxy.hold(first)
    wait_until(lambda: proxy.count(f"held {first}"), "a read of the first output")
    carried = proxy.count("bytes_carried")
    wait_until(lambda: proxy.count("bytes_carried") >= carried + 4 * rate, "that read to time out")

    assert not scan.finish(tpch_oracle) & scan.won
    assert not owner.events("store_copy_lost")
    assert bool(owner.events("output_restored")) == is_restored
