"""The mix on the machines of `bench/fleet`, where Holdfast and fault-tolerant Trino take turns."""
