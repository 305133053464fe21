#!/bin/bash
# Runs rows.rs on one of the lab's old desktops: fills and warms a store, and then starts it with an empty page cache, once
# for each argument after the first three. `saved` keeps the saved cache, and `cold` deletes it first. It needs root.
#
#   cargo build --release --ignore-rust-version --workspace --bins --example rows
#   TMPDIR=/dev/shm crates/disk/examples/rows.sh OBJECTS MEMORY_MIB SECONDS saved cold
set -euo pipefail
lab=${LAB:-target/release/cobble-lab} rows=${ROWS:-target/release/examples/rows}
objects=$1 memory=$2 seconds=$3

if [ -z "${SCRATCH:-}" ]; then
    SCRATCH=$(mktemp -d) && export SCRATCH
    trap 'rm -rf "$SCRATCH"' EXIT
fi
# The disk is slow from this time on. The rest of a node would take 200 MiB.
plan() {
    AWS_ACCESS_KEY_ID=none AWS_SECRET_ACCESS_KEY=none "$lab" plan old-desktops --start "$1" --seconds 3600 \
        --set "desktops.memory_mib=$((memory - 200))" > "$SCRATCH/draft"
    mv "$SCRATCH/draft" "$SCRATCH/plan"
}
if [ ! -d "$SCRATCH/disk" ]; then
    "$rows" "$SCRATCH/rows" "$objects" fill
    plan $(($(date +%s) + 86400))
    "$lab" desktop --plan "$SCRATCH/plan" --site 0 --disk "$SCRATCH/disk" -- "$0" "$@" > /dev/null
    exit
fi

# From here on it runs on the desktop. A node gives its caches half of its memory, less 256 MiB.
export MALLOC_ARENA_MAX=1
store=$SCRATCH/disk/rows caches=$((memory / 2 - 256)) second=7200
mv "$SCRATCH/rows" "$store"
"$rows" "$store" "$objects" warm "$caches" 0 "$second"
for start in "${@:4}"; do
    [ "$start" = saved ] || rm -f "$store/saved-cache"
    sync -f "$store"
    find "$store" -type f -exec dd if={} iflag=nocache count=0 status=none \;
    plan "$(date +%s)" && sleep 2
    echo "$start"
    "$rows" "$store" "$objects" serve "$caches" "$second" "$seconds"
    second=$((second + seconds))
done
