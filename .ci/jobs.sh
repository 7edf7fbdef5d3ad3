# Sourced. Runs jobs side by side, and prints each one's output whole when it ends.
job_logs=$(mktemp -d)
trap 'rm -rf "$job_logs"' EXIT

step() {
    echo "--- $* (at ${SECONDS} s)"
    "$@"
}

# Starts a command or a function, under the name that comes first. The job fails at its first failing command.
job() {
    local log=$job_logs/$1
    {
        set +e
        (set -e; "${@:2}") >"$log" 2>&1 </dev/null
        local status=$?
        echo "=== $1 ended with $status (at $SECONDS s)" >>"$log"
        flock "$job_logs" cat "$log"
        ((status)) || rm "$log"
    } &
    # On a small machine, jobs would only starve each other's tests.
    (($(nproc) >= 8)) || wait
}

# Waits for every job, and fails if any did.
finish() {
    wait
    local failed
    failed=$(ls "$job_logs")
    [[ -z $failed ]] || { echo "FAILED:" $failed; return 1; }
}

# Lets the rest of this job run only on cores that the tests of real daemons leave idle. Unlike a nice
# thread, an idle one gives its core up as soon as a daemon wakes.
give_way() {
    chrt --idle --pid 0 $BASHPID
}
