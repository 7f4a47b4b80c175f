#!/usr/bin/env bash
# 60,000 devices, or four times EACH, have a connection each to 6 nodes and send a line a second. Only statuses are checked.
# Needs WINDLASS_BINARY, PORT and an empty DIR.
EACH=${EACH:-15000}; mkdir -p "$DIR"; cc -O2 -w -o "$DIR/devices" "$(dirname "$0")/devices.c" -lm || exit
"$WINDLASS_BINARY" up --nodes 6 --dir "$DIR/cluster" --port "$PORT" > "$DIR/up.log" 2>&1 & up=$!
sleep 4
WINDLASS_TOKEN=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["token"])' < "$DIR/cluster/cluster.json")
export WINDLASS_TOKEN PORT; start=$(($(date +%s) + 3)); clients=()
for part in 0 1 2 3; do
  timeout 45 "$DIR/devices" w 6 $((part * EACH)) "$EACH" "$EACH" $start 12 10 $((4 * EACH)) 400 2000 0 > "$DIR/$part.json" 2> /dev/null &
  clients+=($!)
done
wait "${clients[@]}"; kill $up; wait $up
cat "$DIR"/?.json | python3 -c '
import itertools, json, math, sys
parts = [json.loads(line) for line in sys.stdin]
below = list(itertools.accumulate(map(sum, zip(*(part["hist"] for part in parts)))))
bucket = next(at for at, count in enumerate(below) if count >= 0.99 * below[-1])
print(*(f"{key} {sum(part[key] for part in parts) // 10}/s" for key in ("ok", "bad", "skipped")), f"p99 {math.exp((bucket + 1) / 20) / 100:.0f} ms", end=" ")'
