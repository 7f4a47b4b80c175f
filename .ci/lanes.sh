# Runs the steps of .ci/run in lanes, each step under a time limit. Nothing is tried twice.

CORES=$(nproc)
# With fewer cores than this, lanes take turns.
SIDE_BY_SIDE_CORES=16
# Limits are given for 32 cores, and grow with the lack of them.
MINUTE=$((CORES < 32 ? 60 * 32 / CORES : 60))
# How much of its output a step that hung shows.
LAST_LINES=200

DEADLINE=
FAILURES=

stop_after() {
  DEADLINE=$((SECONDS + $1 * MINUTE))
}

# Runs one step in a session of its own, and prints its output whole when it ends.
watch_step() {
  local name=$1 log=$LOGS/$1.log started=$SECONDS limit=$((MINUTES[$1] * MINUTE)) session verdict=passed
  [ -z "$DEADLINE" ] || limit=$((DEADLINE - SECONDS < limit ? DEADLINE - SECONDS : limit))
  if [ "$limit" -le 0 ]; then
    echo "== $name FAILED: no time was left for it" | tee -a "$FAILURES"
    return
  fi
  echo "== $name began"
  # A background job starts with these signals ignored, and the programs under test would inherit that.
  setsid env --default-signal=INT,QUIT bash .ci/run --step "$name" >"$log" 2>&1 </dev/null &
  session=$!
  trap "end_session $session; exit 1" INT TERM
  if timeout --foreground "$limit" tail --pid "$session" --sleep-interval 0.2 -f /dev/null; then
    wait "$session" || verdict=FAILED
  else
    verdict=HUNG
    { tail -n $LAST_LINES "$log" && ps --sid "$session" --forest -o pid,etime,time,args | cut -c -200; } >"$log.end" || true
    log=$log.end
  fi
  end_session "$session"
  verdict="== $name $verdict after $((SECONDS - started)) s"
  # The run ends with these lines, so that the tests' names survive where its output is cut short.
  [[ $verdict == *" passed "* ]] || { echo "$verdict; see $log" && grep -aE -m 40 '^ *(FAIL|BAD )' "$log" | cut -c -300; } >>"$FAILURES" || true
  { echo "== output of $name" && cat "$log" && echo "$verdict"; } | flock "$FAILURES" cat
}

# SIGTERM comes first, so that a program can end those that it started in other sessions.
end_session() {
  pkill -TERM --session "$1" || return 0
  sleep 3
  pkill -KILL --session "$1" || true
}

lane() {
  local name
  for name in $1; do watch_step "$name"; done
}

# Each argument is a lane: steps that run in turn. A step that fails does not stop the later ones.
side_by_side() {
  local steps pid lanes=()
  [ -n "$FAILURES" ] || FAILURES=$(mktemp)
  trap 'kill $(jobs -p) 2>/dev/null; wait; exit 1' INT TERM
  for steps in "$@"; do
    lane "$steps" &
    lanes+=($!)
    [ "$CORES" -ge $SIDE_BY_SIDE_CORES ] || wait $! || true
  done
  for pid in "${lanes[@]}"; do
    wait "$pid" || echo "== a lane FAILED between its steps" >>"$FAILURES"
  done
}

conclude() {
  local failures
  failures=$(cat "$FAILURES" && rm "$FAILURES")
  [ -z "$failures" ] || { printf '== these did not pass:\n%s\n' "$failures" && exit 1; }
  echo "== all passed in $SECONDS s"
}
