#!/bin/sh
# The full-size runs, in the lab or in the simulator. Options after the first two are passed on, and
# ATTACK can name another attack than `all`.
#
#   bench/lab/run.sh busy lab --machines a:7000,b:7000,... --place N --dir /data/lab   (on each machine)
#   bench/lab/run.sh busy sim --districts MACHINES
#
# All but the runs with and without posts need a hundred machines of eight cores. For `faults`, cut the power
# of a tenth of them 10 s after orders begin to flow, and then run their command again.
set -eu
run=${1:?name a run} driver=${2:?say lab or sim}
shift 2

here=$(dirname "$0") attack=${ATTACK:-all}
minute="--scenario $here/minute.toml --attack $attack:start=25s"
# The busiest publisher of an uneven flow would send several Gbit/s, so the large venues have an even one.
busy='--nodes 512 --rate 20000 --flow even'
routed="--nodes 100 --rate 200 --profile routed $minute"
[ "$driver" = sim ] && faults=continent-sim.toml || faults=continent.toml
case $run in
# One member may send 2.5 times the venue's flow, as it may by default at 20,000 orders/s.
wide) options="--nodes 4000 --rate 1000 --flow even --max-rate 2500 $minute" ;;
busy) options="$busy $minute" ;;
faults) options="$busy --scenario $here/$faults --attack $attack:start=0s" ;;
posts) options="$routed --posts 60" ;;
no-posts) options=$routed ;;
*)
    echo "the runs are wide, busy, faults, posts and no-posts" >&2
    exit 2
    ;;
esac
# shellcheck disable=SC2086 # The options are to be split into words.
exec "${EVENCAST:-evencast}" "$driver" run $options --vouch all --no-twin "$@"
