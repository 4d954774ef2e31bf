"""The main job's targets, played and scored. `docs/benchmarks.md` describes it."""
