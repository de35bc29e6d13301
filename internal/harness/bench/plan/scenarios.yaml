# The built-in scenarios. A scenario file holds one such list of windows.

# The headline measurement.
steady:
  - {name: steady, duration: 10m, random_kills: true}

fault-free:
  - {name: fault-free, duration: 1m}

# The comparison between commits in the local profile. Do not change it.
baseline:
  - {name: steady, duration: 90s, random_kills: true}
  - name: leader-kill
    duration: 30s
    faults: [{action: kill, at: 5s, duration: 10s, role: voter, only_if: leader}]

leader-kill:
  - name: leader-kill
    duration: 40s
    faults: [{action: kill, at: 5s, duration: 20s, role: voter, only_if: leader}]

burst:
  - {name: burst, duration: 1m, load: {changes_per_second: 30000, small_changes: true}}

rule-set:
  - {name: rule-set, duration: 45s, load: {rule_set_interval: 15s}}

burst-incompressible:
  - name: burst-incompressible
    duration: 1m
    load: {changes_per_second: 30000, small_changes: true, incompressible: true}

rule-set-incompressible:
  - {name: rule-set-incompressible, duration: 45s, load: {rule_set_interval: 15s, incompressible_rule_sets: true}}

# Ten times the rated load, of the ordinary mix.
overload:
  - {name: overload, duration: 30s, load: {changes_per_second: 30000}}

overload-incompressible:
  - {name: overload-incompressible, duration: 30s, load: {changes_per_second: 30000, incompressible: true}}

loss-0:
  - {name: loss-0, duration: 1m, loss: 0}
loss-1:
  - {name: loss-1, duration: 1m, loss: 0.01}
loss-20:
  - {name: loss-20, duration: 1m, loss: 0.2}

entry-kill:
  - name: entry-kill
    duration: 45s
    faults: [{action: kill, at: 5s, duration: 20s, regions: [singapore], fraction: 0.33, only_if: entry}]

starve:
  - name: starve
    duration: 45s
    faults: [{action: starve, at: 2s, duration: 30s, fraction: 0.05}]

# A region loses its paths to the voters' regions and keeps the others.
detour:
  - name: detour
    duration: 45s
    faults: [{action: cut, at: 5s, duration: 30s, regions: [singapore], from_regions: [us-east, us-west, europe]}]

partition:
  - name: partition
    duration: 30s
    faults: [{action: isolate, duration: 30s, regions: [japan, singapore]}]
  - {name: healed, duration: 45s}

# Two regions return with their data. They need a snapshot only if the outage
# is longer than the log retention.
rejoin-log:
  - name: outage
    duration: 1m
    faults: [{action: kill, duration: 1m, regions: [japan, singapore]}]
  - {name: rejoin-log, duration: 1m}

rejoin-snapshot:
  - &emptying-outage
    name: outage
    duration: 10s
    faults: [{action: kill, duration: 10s, empty: true, regions: [japan, singapore]}]
  - {name: rejoin-snapshot, duration: 5m}

rejoin-under-kills:
  - *emptying-outage
  - name: rejoin-under-kills
    duration: 5m
    faults:
      - {action: kill, at: 5s, duration: 20s, role: voter, only_if: leader}
      - {action: kill, at: 8s, duration: 20s, regions: [us-east, us-west, europe, south-america], only_if: source}

replica-snapshot:
  - name: replica-snapshot
    duration: 3m
    faults: [{action: kill, duration: 2s, empty: true, count: 1}]

voter-snapshot:
  - name: voter-snapshot
    duration: 3m
    faults: [{action: kill, duration: 2s, empty: true, role: voter, regions: [europe]}]

# One replica, then one voter, then twelve replicas return after at least 40 minutes.
long-outage:
  - name: outage
    duration: 40m
    faults:
      - {action: kill, duration: 40m, regions: [south-america], count: 1}
      - {action: kill, duration: 43m, role: voter, regions: [europe]}
      - {action: kill, duration: 46m, regions: [japan, singapore], count: 12}
  - {name: one-replica, duration: 3m}
  - {name: one-voter, duration: 3m}
  - {name: twelve-replicas, duration: 5m}
