#!/usr/bin/env bash
# side_by_side.sh LOAD_TOOL roll|utility|shapes BINARY...: one load on up to four builds at once, on 8 cores each.
# All get one seed, and the builds take the cores in a new order each time. See journal/cold-code.md.
root=$(dirname "$0")/../.. load=$1 seed=$RANDOM first=0
case $2 in
  roll) flags="run --scale 1 --history-interval 1h --roll --warm-up 5s --duration 42s --audit-every 400" ;;
  utility) flags="run --utility --scale 0.2 --analysts 0 --history-interval 6h --warm-up 10s --duration 20s --audit-every 400" ;;
  shapes) flags="shapes --nodes 3 --lines 10000000 two-fields tsbs wide" ;;
esac
for binary in $(shuf -e "${@:3}"); do
  (
    dir=$(mktemp -d -p /dev/shm)
    TMPDIR=$dir taskset -c $first-$((first + 7)) "$root/tests/own-network" "$load" $flags --seed $seed --binary "$binary" --json "$dir/report.json" >"$dir/log" 2>&1
    python3 - "$dir/report.json" "$2 $(basename "$binary")" <<'PYTHON' || tail -2 "$dir/log"
import json, sys
report = json.load(open(sys.argv[1]))
if isinstance(report, list):
    print(sys.argv[2], *(f"{it['name']} {it['figures']['million points per CPU-second, flushed and compacted']:.2f}" for it in report))
else:
    print(sys.argv[2], *(f"{kind} {used:.3f}" for kind, used in report["cores"].items()), "wrong", report["gates"][0]["value"])
PYTHON
    rm -r "$dir"
  ) &
  first=$((first + 8))
done | sort
