# Sourced. Runs jobs side by side, prints each one's output whole when it ends, and lists what failed.
job_logs=$(mktemp -d)
trap 'rm -rf "$job_logs"' EXIT
has_failed=0

# Real daemons keep real time, so compilers and simulations stay off their half of the cores.
# On a small machine every job has all the cores, and the jobs take turns.
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
is_small=$((${#cores[@]} < 8))
half=$((${#cores[@]} / 2))
computing=("${cores[@]:0:half}") daemons=("${cores[@]:half}")
((!is_small)) || computing=("${cores[@]}") daemons=("${cores[@]}")

# Confines the rest of the calling job to the cores given.
keep_to() {
    local IFS=,
    taskset --cpu-list --pid "$*" $BASHPID >/dev/null
}

# Lets a running process, and all that it has started, use every core.
free_from_half() {
    local IFS=, child
    taskset --all-tasks --cpu-list --pid "${cores[*]}" "$1" &>/dev/null || return 0
    for child in $(pgrep --delimiter , --parent "$1"); do free_from_half "$child"; done
}

# Runs a command. If it fails, so does its job, but only after the job's other steps.
step() {
    echo "--- $* (at ${SECONDS} s)"
    "$@" || { has_failed=1 && echo "FAILED step: $*"; }
}

# Starts a command or a function, under the name that comes first.
job() {
    local log=$job_logs/$1
    {
        set +e
        (set -e; "${@:2}"; exit $has_failed) >"$log" 2>&1 </dev/null
        local status=$?
        times >"$log.times"
        echo "=== $1 ended with $status (at $SECONDS s; user and system time $(tail -1 "$log.times"))" >>"$log"
        rm "$log.times"
        flock "$job_logs" cat "$log"
        ((status)) || rm "$log"
    } &
    ((!is_small)) || wait
}

# Prints each failed step and test of a log, with the first lines of its assertion.
failures_in() {
    awk '/^ *thread .* panicked/ { left = 5 } /^ *(stack backtrace|note: )/ { left = 0 }
        left-- > 0 || /^(FAILED |ERROR |error(\[|:)|test .* FAILED| +(FAIL|TIMEOUT|SIG[A-Z]+) \[)/ { if (!seen[$0]++) print substr($0, 1, 300) }' "$1"
}

# Waits for every job, and fails if any did.
finish() {
    wait
    local log failed=("$job_logs"/*)
    [[ -e ${failed[0]} ]] || return 0
    echo "=== What failed"
    for log in "${failed[@]}"; do
        echo "FAILED job: ${log##*/}"
        failures_in "$log" | sed -n 1,120p
    done
    return 1
}
