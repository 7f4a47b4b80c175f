#!/usr/bin/env bash
# Loses a zone under the mix, with standing heirs and without, side by side on 32 cores. journal/heirs.md has the figures.
# Each run has a network of its own, whose bytes a second are counted. It needs root, and a build with unfinished formats.
set -u
if [ $# -eq 0 ]; then
  taskset -c 0-15 unshare --net "$0" 20000 | sed 's/^/heirs: /' &
  taskset -c 16-31 unshare --net "$0" 1000000000 | sed 's/^/none: /'
  wait
  exit
fi
ip link set lo up
work=$(mktemp -d)
while sleep 1; do awk '$1 == "lo:" {print $2}' /proc/net/dev; done > "$work/bytes" &
target/release/windlass-load run --zones 3 --lose-zone --scale 1 --history 5m --warm-up 30s --duration 40s \
  --serve-flags "--heir-above $1" > "$work/report" 2>&1
kill $!
awk '/^lost zone/ {printf "%s %s; ", $3, $NF} END {print "(slowest, in ms)"}' "$work/report"
grep -E '^(\{|peak memory|[Ee]rror|wrong)' "$work/report" | tr -s ' '
awk 'NR > 1 {print int(($1 - last) / 1e6)} {last = $1}' "$work/bytes" | tail -n 65 | head -n 20 | sort -n | sed -n '10s/$/ MB a second in calm/p'
rm -r "$work"
