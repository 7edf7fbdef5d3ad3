# Thousands of real daemons

[The question](a-cheaper-lab.md#the-question-that-only-more-machines-can-answer) is whether thousands of real daemons stay stable when they all react to one fault. Each step's own question was written here before its run.

The machines are rented VMs with 8 cores of AMD EPYC. Tunnels that use those cores join them, their speeds differ, and their hosts keep some of their time. Each figure is of one run of `bench/lab/large.py`, under `host-only`, on seed 7101.

## A size between

**The question.** An earlier venue of 4,000 [collapsed once it turned to relays](machines.md#the-second-full-size-runs), after a step from 512 with no size between. A venue of 192 hardly relays. So do 1,000 daemons at 2,000 orders/s start, and come through both faults, with 16 on each of 64 machines? That is a quarter of the `wide` run, with the same load on each machine.
