apiVersion: v2
name: holdfast
description: A distributed SQL engine that keeps its answers right while its machines are taken away
type: application
version: 0.4.0
appVersion: 0.4.0
# For the preStop hook that sleeps.
kubeVersion: ">=1.30.0-0"
