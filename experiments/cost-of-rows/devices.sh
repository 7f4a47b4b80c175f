#!/usr/bin/env bash
# 60,000 devices, or twelve times EACH, have a connection each to 6 nodes and send a line a second. Only statuses are checked.
# Needs WINDLASS_BINARY, PORT and an empty DIR. With TLS=1 they and the nodes use TLS, which needs OpenSSL's headers.
EACH=${EACH:-5000}; mkdir -p "$DIR"
cc -O2 -w ${TLS:+-DTLS} -o "$DIR/devices" "$(dirname "$0")/devices.c" -lm ${TLS:+-lssl} || exit
"$WINDLASS_BINARY" up --nodes 6 --dir "$DIR/cluster" --port "$PORT" > "$DIR/up.log" 2>&1 & up=$!
sleep 4
nodes() { python3 -c "
import json, os, shlex, sys
for node in json.load(open('$DIR/cluster/cluster.json'))['processes']:
    if node['role'] == 'node': print($1)"; }
pids=$(nodes "node['pid']")
if [ "$TLS" ]; then
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout "$DIR/key.pem" -out "$DIR/cert.pem" -subj /CN=node \
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:false 2> /dev/null
  kill $pids; sleep 6; pids=
  while read -r command; do
    eval "exec env $command --tls-cert $DIR/cert.pem --tls-key $DIR/key.pem --peer-ca $DIR/cert.pem" >> "$DIR/tls.log" 2>&1 & pids+=" $!"
  done < <(nodes "shlex.join([f'{name}={value}' for name, value in node['env'].items()] + node['argv'])")
  sleep 4
fi
WINDLASS_TOKEN=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["token"])' < "$DIR/cluster/cluster.json")
export WINDLASS_TOKEN PORT; start=$(($(date +%s) + 3 ${TLS:++ 17})); clients=()
for part in {0..11}; do
  timeout 75 "$DIR/devices" w 6 $((part * EACH)) "$EACH" "$EACH" $start 12 10 $((12 * EACH)) 400 2000 0 > "$DIR/part$part.json" 2> /dev/null &
  clients+=($!)
done
sleep $((start + 21 - $(date +%s))); printf "MiB %s" "$(ps -o rss= $pids | awk '{ printf "%d ", $1 / 1024 }')"
wait "${clients[@]}"; kill $up ${TLS:+$pids}; wait
cat "$DIR"/part*.json | python3 -c '
import itertools, json, math, sys
parts = [json.loads(line) for line in sys.stdin]
below = list(itertools.accumulate(map(sum, zip(*(part["hist"] for part in parts)))))
bucket = next(at for at, count in enumerate(below) if count >= 0.99 * below[-1])
print(*(f"{key} {sum(part[key] for part in parts) // 10}/s" for key in ("ok", "bad", "skipped", "reconnects")), f"p99 {math.exp((bucket + 1) / 20) / 100:.0f} ms", end=" ")'
