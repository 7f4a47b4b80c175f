#!/usr/bin/env bash
# Runs the variants of one scene side by side, each on its share of 32 cores.
# Usage: compare.sh FOLDER_OF_BINARIES SCENE VARIANT...   A variant is switches such as LEVEL=81,NOORDER=1, or a dash.
# WINDLASS_BINARY names another release. FIRST and WIDTH confine the scene to some of the cores, beside another.
BIN=$(realpath "$1"); SCENE=$2; shift 2; OUT=$(mktemp -d); ulimit -n "$(ulimit -Hn)"
export WINDLASS_BINARY=${WINDLASS_BINARY:-$BIN/windlass}
MIX="run --history-interval 1h --audit-every 50"; UTILITY="$MIX --utility --scale 0.2 --analysts 0"

load() {
  timeout 130 "$BIN/windlass-load" "$@" --binary "$WINDLASS_BINARY" --port "$PORT" --dir "$DIR" 2>&1 | awk '
    /^warm-up|\] failed/ { next }
    $2 ~ /^(Write|Latest)$/ { printf "%.1s%.1s %s/%s ", $1, $2, $4, $5 }
    $2 == "FAILED" && $1 != "GATES" { printf "failed %s ", $3 }
    /^wrong/ && $6 > 0 { printf "WRONG %d ", $6 }
    / points\/s for/ { printf "%.1fM ", $1 / 1e6 }
    /^store requests/ { printf "get %d put %d ", $8, $12 }
    /^\{"load"/ { printf "tool %.2f nodes %.2f store %.2f ", $2, $4, $6 }
    /^S3 requests a month/ { printf "%s ", $5 }
    /^bytes a point/ { printf "%sB ", $4 }
    /^capacity/ { printf "capacity %s ", $6 }
    /goodput/ { printf "goodput %s ", $8 }
    /timed out or/ { printf "lost %d ", $11 }
    /^Error/ { printf "%.80s ", $0 }'
  count_moves
}
count_moves() {
  for word in splitting cutting "even out" "handed a" "took a" "choosing"; do
    printf "%.3s%s " "$word" "$(find "$DIR" -name 'node*.log' -exec cat {} + | grep -c "$word")"
  done
}
scene() {
  case $SCENE in
    roll) load $MIX --scale 1 --roll --duration 40s --warm-up 10s --seed "$SEED" ;;
    calm) load $UTILITY --warm-up 15s --duration 20s --seed "$SEED" ;;
    catch-up) load $UTILITY --catch-up --cores 8 --warm-up 5s --duration 20s --seed "$SEED" ;;
    many) load $MIX --scale 1 --nodes 150 --duration 20s --warm-up 20s --seed "$SEED" ;;
    s3) load $MIX --scale 1 --nodes 150 --s3-like --duration 20s --warm-up 20s --seed "$SEED" ;;
    storm) timeout 80 "$BIN/windlass-storm" raced --nodes 150 --duration 20s --calm 4s --tables 8000 --columns 500000 \
        --binary "$WINDLASS_BINARY" --port "$PORT" --dir "$DIR" 2>&1 |
      grep -E 'adding writes|failed attempts|^Error' | tail -2 | tr -s ' ' | cut -c -90 | tr -d '\n' ;;
    devices) "$(dirname "$0")/devices.sh" 2>&1 | tail -1 ;;
    overload) load stress overload --times 3 --duration 20s --nodes 10 --cores 2 ;;
    shapes) timeout 100 "$BIN/windlass-load" shapes --nodes 3 --lines 15000000 --binary "$WINDLASS_BINARY" --port "$PORT" --dir "$DIR" 2>&1 |
      awk '/CPU-second|rror/ { printf "%s ", $NF }'; DIR=$(echo "$DIR"/Wide*) count_moves ;;
    step) CHECK_PORT=$PORT timeout 150 python3 "$(dirname "$0")/../../tools/load/small_nodes.py" \
        --quota "${QUOTA:-0.14}" --seconds 10 40 10 2>&1 |
      sed -nE '/^  (10|50) s/ { s/(wrong|evicted|store|failed)=[^ ]* ?//g; s/([a-zA-Z]{2})[a-zA-Z_0-9]*=/\1/g; s/^ *.. s....//; p }
        $ s/.*saved \(([0-9%]*).*/\1/p' | tr -s ' \n' ' ' ;;
  esac
}
SEED=$RANDOM; CORES=$((${WIDTH:-32} / $#)); n=${FIRST:-0}
for variant in "$@"; do
  (
    taskset -cp $n-$((n + CORES - 1)) $BASHPID > /dev/null
    for switch in ${variant//[,-]/ }; do export "LAB_$switch"; done
    echo "$variant: $(PORT=$((12000 + 250 * n)) DIR=$OUT/$n scene)"
  ) &
  n=$((n + CORES))
done
wait; rm -rf "$OUT"
