# Forgejo and Gitea read this folder too.
name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    # On a few cores the stages take turns.
    timeout-minutes: 360
    container:
      image: debian:bookworm
      # The tests make network namespaces, and mount disks that fail.
      options: --privileged
    steps:
      - run: apt-get update && apt-get install -y --no-install-recommends ca-certificates git nodejs zstd
      - uses: actions/checkout@v4
        with:
          # The test of upgrades builds the last release.
          fetch-depth: 0
      # Above all this keeps RocksDB, which takes 40 minutes of one core to compile.
      - uses: actions/cache@v4
        with:
          path: |
            ~/.cargo
            ~/.rustup
            target/release
            target/venv
          key: build-${{ hashFiles('Cargo.lock', 'run', 'tests/requirements.txt', 'testing/formats/releases.txt') }}
          restore-keys: build-
      - run: ./run test
      - uses: actions/upload-artifact@v4
        if: failure()
        with:
          name: logs
          path: target/gate/*.log
