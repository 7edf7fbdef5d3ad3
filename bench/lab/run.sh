#!/bin/sh
# The full-size runs, in the lab or in the simulator. Options after the first two are passed on.
#
#   bench/lab/run.sh busy lab --machines a:7000,b:7000,... --place N --dir /data/lab   (on each machine)
#   bench/lab/run.sh busy sim --districts MACHINES
#
# The large venues want well over a hundred machines of eight cores. For `faults` and `small-faults`, cut the
# power of a tenth of them 10 s after orders begin to flow, and then run their command again.
set -eu
run=${1:?name a run} driver=${2:?say lab or sim}
shift 2

here=$(dirname "$0")
minute="--scenario $here/minute.toml --attack all:start=25s"
# The busiest publisher of an uneven flow would send several Gbit/s, so the large venues have an even one.
wide='--nodes 4000 --flow even' busy='--nodes 512 --flow even'
routed="--nodes 100 --rate 200 --profile routed $minute"
faults=continent.toml steps="$here/steps.toml --attack all:start=35s"
[ "$driver" = lab ] || faults=continent-sim.toml steps="$here/short.toml --attack all:start=5s"
case $run in
# One member may send 2.5 times the venue's flow, as it may by default at 20,000 orders/s.
wide) options="$wide --rate 1000 --max-rate 2500 --scenario $steps" ;;
busy) options="$busy --rate 20000 $minute" ;;
faults) options="$busy --rate 20000 --scenario $here/$faults --attack all:start=0s" ;;
small-faults) options="--nodes 40 --flow even --rate 20000 --scenario $here/continent-small.toml --attack all:start=0s" ;;
posts) options="$routed --posts 60" ;;
no-posts) options=$routed ;;
*)
    echo "the runs are wide, busy, faults, small-faults, posts and no-posts" >&2
    exit 2
    ;;
esac
# shellcheck disable=SC2086 # The options are to be split into words.
exec "${EVENCAST:-evencast}" "$driver" run $options --vouch all --no-twin "$@"
