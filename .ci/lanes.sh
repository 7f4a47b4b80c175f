# Runs the steps of .ci/run in lanes, each step under a time limit. Nothing is tried twice.

CORES=$(nproc)
# With fewer cores than this, lanes take turns.
SIDE_BY_SIDE_CORES=16
# The same for lanes that name their cores.
PLACED_CORES=32
# Those of the whole run. A step that is kept to a few inherits the list.
export ALL_CORES=${ALL_CORES:-$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep=",")')}
# Limits are given for 32 cores, and grow with the lack of them.
MINUTE=$((CORES < 32 ? 60 * 32 / CORES : 60))
# How much of its output a step that hung shows.
LAST_LINES=200

DEADLINE=
FAILURES=
# While this is set, each step's verdict is recorded for the hash of its `inputs_of`, and no step runs twice on the same.
RECORDING=
VERDICTS=$(git rev-parse --git-common-dir)/ci-steps
# What the steps of a lane are started through.
PLACE=()

stop_after() {
  DEADLINE=$((SECONDS + $1 * MINUTE))
}

# Runs one step in a session of its own, and prints its output whole when it ends.
watch_step() {
  local name=$1 log=$LOGS/$1.log started=$SECONDS limit=$((MINUTES[$1] * MINUTE)) session inputs= earlier verdict=passed
  [ -z "$RECORDING" ] || inputs=$(inputs_of "$name" | git hash-object --stdin)
  if [ -n "$inputs" ] && earlier=$(grep -sm 1 "^$inputs $name " "$VERDICTS"); then
    echo "== $name ${earlier##* } earlier on the same files"
    [[ $earlier == *" passed" ]] || echo "== $name ${earlier##* } earlier on the same files; see $log" >>"$FAILURES"
    return
  fi
  [ -z "$DEADLINE" ] || limit=$((DEADLINE - SECONDS < limit ? DEADLINE - SECONDS : limit))
  if [ "$limit" -le 0 ]; then
    echo "== $name FAILED: no time was left for it" | tee -a "$FAILURES"
    return
  fi
  echo "== $name began"
  # A background job starts with these signals ignored, and the programs under test would inherit that.
  setsid "${PLACE[@]}" env --default-signal=INT,QUIT bash .ci/run --step "$name" >"$log" 2>&1 </dev/null &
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
  [ -z "$inputs" ] || echo "$inputs $name $verdict" >>"$VERDICTS"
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

# A lane such as "0-7: faults zones" runs on those of 32 cores, or on all of a smaller machine's. It has a folder in memory,
# so that no other lane's syncs hold it up. A failure's logs stay in that folder.
placed_lane() {
  local range=${1%%:*} folder cores
  IFS=, read -ra cores <<<"$ALL_CORES"
  [ "$CORES" -lt $PLACED_CORES ] || cores=("${cores[@]:${range%-*}:${range#*-}-${range%-*}+1}")
  folder=$(mktemp --directory --tmpdir=/dev/shm windlass-ci-XXXXXX)
  PLACE=(taskset --cpu-list "$(IFS=, && echo "${cores[*]}")" env "TMPDIR=$folder")
  lane "${1#*:}"
  rmdir --ignore-fail-on-non-empty "$folder"
}

# For work that only computes. It runs on any core, while nothing else wants that. The kernel may weigh whole sessions
# against each other first, so the step's session is made as light as it can be meanwhile.
in_spare_time() {
  local status=0
  echo 19 2>/dev/null >/proc/self/autogroup || true
  taskset --cpu-list "$ALL_CORES" chrt --idle 0 "$@" || status=$?
  echo 0 2>/dev/null >/proc/self/autogroup || true
  return $status
}

# Each argument is a lane: steps that run in turn. A step that fails does not stop the later ones.
side_by_side() {
  run_lanes lane $SIDE_BY_SIDE_CORES "$@"
}

placed() {
  run_lanes placed_lane $PLACED_CORES "$@"
}

run_lanes() {
  local how=$1 fewest_cores=$2 steps pid lanes=()
  shift 2
  [ -n "$FAILURES" ] || FAILURES=$(mktemp)
  trap 'kill $(jobs -p) 2>/dev/null; wait; exit 1' INT TERM
  for steps in "$@"; do
    $how "$steps" &
    lanes+=($!)
    [ "$CORES" -ge "$fewest_cores" ] || wait $! || true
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
