name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  test:
    # The suite is sized for 32 cores. Set the variable TEST_RUNNER to the label of a large runner.
    runs-on: ${{ vars.TEST_RUNNER || 'ubuntu-24.04' }}
    container:
      # Debian's packages are what scripts/install asks for. The fault tests make network namespaces and loop devices.
      image: rust:1.95-bookworm
      options: --privileged
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
      - run: apt-get update && apt-get install --yes python3-venv && rustup component add clippy rustfmt
      # It installs Kubernetes' servers, without which the chart's tests on them are skipped.
      - uses: mamba-org/setup-micromamba@v2
      - run: make test
