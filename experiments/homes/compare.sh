#!/usr/bin/env bash
# Runs one scene on 32 cores, with its variants side by side. Usage: compare.sh FOLDER_OF_BINARIES SCENE
BIN=$(realpath "$1"); OUT=$(mktemp -d); ulimit -n "$(ulimit -Hn)"
MIX="run --warm-up 15s --history-interval 30m --audit-every 20"
ROLL="$MIX --scale 1 --roll --duration 40s"; MANY="$MIX --scale 1 --nodes 150 --duration 30s"
UTILITY="$MIX --utility --scale 0.2 --analysts 0 --duration 30s"

# Each takes a name, cores, switches and a port, and then the tool's own arguments.
load() {
  LAB=$3 timeout 170 taskset -c "$2" "$BIN/windlass-load" "${@:5}" --port "$4" > "$OUT/$1" 2>&1
  echo "$1: $(awk '
    /^warm-up|\] failed/ { next }
    $2 ~ /^(Write|SchemaWrite|Latest|Backlog)$/ { printf "%.2s-%.2s %s/%s/%d ", $1, $2, $4, $5, $6 }
    $2 == "FAILED" && $1 != "GATES" { printf "%.2s-failed %s ", $1, $3 }
    /^wrong/ { printf "wrong %d ", $6 }
    / points\/s for/ { printf "%.1fM ", $1 / 1e6 }
    /^store requests/ { printf "get %d put %d ", $8, $12 }
    /^peak memory/ { printf "%dMiB ", $6 }
    /^\{"load"/ { printf "nodes %s store %.2f ", $4, $6 }
    /capacity|timed out|tenant|its failed|rror/ { gsub(/ +/, " "); printf "%.75s; ", $0 }' "$OUT/$1")"
}
small() {
  LAB=$3 CHECK_PORT=$4 WINDLASS_BINARY=$BIN/windlass timeout 200 taskset -c "$2" \
    python3 tools/load/small_nodes.py --seconds 20 40 20 "${@:5}" > "$OUT/$1" 2>&1
  echo "$1: $(sed -nE '/^  (20|60) s/ { s/(wrong|reread_MB|evicted|seals|store)=[^ ]* ?//g; s/([a-zA-Z]{2})[a-z_0-9]*=/\1/g; p }
    $ { s/.*cores \((.*)\): .*saved/\1/; s/; streams.*second,//; s/; calm.*//; p }' "$OUT/$1" | tr -s ' \n' ' ')"
}
case $2 in
  1) small homes 0-7 - 12000 & small mended 8-15 h 12400 & small large-shards 16-23 s 12800 &
     small long-linger 24-31 - 13200 -- --wal-linger 15ms & ;;
  2) load mended 0-7 h 12000 $ROLL & load homes 8-15 - 13000 $ROLL & load passed 16-23 W 14000 $ROLL & load one-logger 24-31 L 15000 $ROLL & ;;
  3) load mended 0-15 h 12000 $MANY & load homes 16-31 - 14000 $MANY & ;;
  4) load mended 0-15 h 12000 $UTILITY & load homes 16-31 - 14000 $UTILITY & ;;
  5) load no-lane 0-15 B 12000 $UTILITY --catch-up --cores 8 & load lane 16-31 - 14000 $UTILITY --catch-up --cores 8 & ;;
  6) load homes 0-7 - 12000 $ROLL & load mended 8-15 h 13000 $ROLL & load referred 16-23 WQ 14000 $ROLL &
     load six-homes 24-31 - 15000 $ROLL --serve-flags=--streams=6 & ;;
  7) small homes 0-7 - 12000 --quota 0.14 & small mended 8-15 h 12400 --quota 0.14 & small large-shards 16-23 s 12800 --quota 0.14 &
     small twelve-loggers 24-31 T 13200 --quota 0.14 & ;;
  8) load passed 0-15 W 12000 $UTILITY & load six-homes 16-31 - 14000 $UTILITY --serve-flags=--streams=6 & ;;
  9) OVER="stress overload --times 3 --duration 20s"
     load mended3 0-7 h 12000 $OVER --nodes 3 --cores 1 & load homes3 8-15 - 13000 $OVER --nodes 3 --cores 1 &
     load mended10 16-23 h 14000 $OVER --nodes 10 --cores 2 & load homes10 24-31 - 15000 $OVER --nodes 10 --cores 2 & ;;
  10) load mended 0-15 h 12000 $MANY --s3-like & load homes 16-31 - 14000 $MANY --s3-like & ;;
esac
wait
