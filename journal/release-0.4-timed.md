# The release 0.4, timed

[performance.md](../docs/performance.md) gives the figures of [the tuning's runs](tuning-on-a-quiet-machine.md). [Those of 0.3](figures-of-0.3.md) that were not measured again have an entry of their own.
