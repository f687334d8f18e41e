"""A small version of scenarios/aged-pool.toml, with shrunk size thresholds."""

from harness.programs import Cli

SCENARIO = """
fleet = { hosts = 2, host = { cache_size = "2MiB" }, storage = { shards = 1, capacity = "64MiB" } }
run = { warmup = "4s", cooldown = "500ms", cold_audit = true }
fault = [{ kind = "wipe", target = "storage", duration = "1s" }]
move = [{ drain = "0", at = "500ms" }]

[[vm]]
count = 4
hosts = "0"
disk_size = "8MiB"
working_set = "8MiB"
aging = [{ size = "64KiB" }, { size = "16KiB" }, { size = "512B", stride = "4KiB" }]
rate = 5
discard_share = 0
"""


def test_aged_pool_is_measured_and_read_through_cold_caches(tmp_path):
    scenario = tmp_path / "aged.toml"
    scenario.write_text(SCENARIO)
    result = Cli().run_json("bench", "run", scenario)

    assert result["violation_count"] == 0
    pool, checks = result["pool"], result["checks"]
    # Each of the 8,192 blocks has two extents. The last ones may not have reached the index.
    assert 15_000 < pool["max_shard_extent_count"] < 17_000
    assert 0.49 < pool["live_ratio"] < 0.55 and pool["overwrite_ratio"] > 1.8
    assert pool["relocated_bytes"] > 0
    assert checks["cold_read_bytes"] == 32 << 20 and checks["cold_read_count"] > 1000
