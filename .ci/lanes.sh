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
# While this is set, each step's verdict is recorded for that commit, and no step runs twice on it.
RESUMED_COMMIT=
VERDICTS=$(git rev-parse --git-common-dir)/ci-steps
# What the steps of a lane are started through.
PLACE=()

stop_after() {
  DEADLINE=$((SECONDS + $1 * MINUTE))
}

# Runs one step in a session of its own, and prints its output whole when it ends.
watch_step() {
  local name=$1 log=$LOGS/$1.log started=$SECONDS limit=$((MINUTES[$1] * MINUTE)) session earlier verdict=passed
  if [ -n "$RESUMED_COMMIT" ] && earlier=$(grep -sm 1 "^$RESUMED_COMMIT $name " "$VERDICTS"); then
    echo "== $name ${earlier##* } earlier on this commit"
    [[ $earlier == *" passed" ]] || echo "== $name ${earlier##* } earlier on this commit; see $log" >>"$FAILURES"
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
  [ -z "$RESUMED_COMMIT" ] || echo "$RESUMED_COMMIT $name $verdict" >>"$VERDICTS"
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

# For steps that judge how soon requests are answered. Lane $2 of $3 gets cores of its own, and a folder in memory, so that
# neither another lane's work nor its syncs hold it up. A failure's logs stay in that folder.
lane_apart() {
  local folder share cores
  mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
  share=$((CORES / $3))
  [ "$CORES" -lt $SIDE_BY_SIDE_CORES ] || cores=("${cores[@]:$2*share:share}")
  folder=$(mktemp --directory --tmpdir=/dev/shm windlass-ci-XXXXXX)
  PLACE=(taskset --cpu-list "$(IFS=, && echo "${cores[*]}")" env "TMPDIR=$folder")
  lane "$1"
  rmdir --ignore-fail-on-non-empty "$folder"
}

# Each argument is a lane: steps that run in turn. A step that fails does not stop the later ones.
side_by_side() {
  run_lanes lane "$@"
}

apart() {
  run_lanes lane_apart "$@"
}

run_lanes() {
  local how=$1 steps pid lanes=()
  shift
  [ -n "$FAILURES" ] || FAILURES=$(mktemp)
  trap 'kill $(jobs -p) 2>/dev/null; wait; exit 1' INT TERM
  for steps in "$@"; do
    $how "$steps" ${#lanes[@]} $# &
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
