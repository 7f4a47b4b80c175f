#!/usr/bin/env bash
# Runs every scene once on 32 cores, three at a time. Usage: all.sh FOLDER, which has windlass, windlass-load and windlass-storm.
BIN=$1
lane() {
  export FIRST=$1 WIDTH=$2; shift 2
  for scene in "$@"; do echo "$scene$("$(dirname "$0")/compare.sh" "$BIN" "$scene" -)"; done
}
lane 0 16 calm catch-up shapes devices &
QUOTA=0.08 lane 16 8 roll overload step &
lane 24 8 many storm s3 &
wait
