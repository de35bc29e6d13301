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
  - name: burst
    duration: 1m
    load: &burst {changes_per_second: 30000, small_changes: true}
    min_accepted_share: 0.5

rule-set:
  - {name: rule-set, duration: 45s, load: {rule_set_interval: 15s}}

burst-incompressible:
  - name: burst-incompressible
    duration: 1m
    load: &incompressible-burst {changes_per_second: 30000, small_changes: true, incompressible: true}
    min_accepted_share: 0.333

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

# The profiles on real hosts. bench/generate-hosts prints their host lists.

# Sixteen replicas each lose 60% of their core three times, for 8 s.
slow-hosts:
  - name: steal
    duration: 150s
    faults:
      - &short {action: steal, stolen_share: 0.6, duration: 8s, repeat_interval: 50s, at: 2s, nodes: [replica-57]}
      - {<<: *short, at: 6s, nodes: [replica-43]}
      - {<<: *short, at: 8s, nodes: [replica-46]}
      - {<<: *short, at: 10s, nodes: [replica-49]}
      - {<<: *short, at: 12s, nodes: [replica-52]}
      - {<<: *short, at: 14s, nodes: [replica-55]}
      - {<<: *short, at: 20s, nodes: [replica-44]}
      - {<<: *short, at: 22s, nodes: [replica-47]}
      - {<<: *short, at: 24s, nodes: [replica-50]}
      - {<<: *short, at: 26s, nodes: [replica-53]}
      - {<<: *short, at: 28s, nodes: [replica-56]}
      - {<<: *short, at: 32s, nodes: [replica-42]}
      - {<<: *short, at: 34s, nodes: [replica-45]}
      - {<<: *short, at: 36s, nodes: [replica-48]}
      - {<<: *short, at: 38s, nodes: [replica-51]}
      - {<<: *short, at: 40s, nodes: [replica-54]}
  - &rest {name: rest, duration: 10s}
  - &rule-sets {name: rule-set, duration: 30s, load: {rule_set_interval: 10s}}
  - &slow-burst {name: burst, duration: 20s, load: *burst, min_accepted_share: 0.9}
  - &slow-incompressible {name: burst-incompressible, duration: 12s, load: *incompressible-burst, min_accepted_share: 0.5}

# Sixteen other replicas each lose 40% of their core for a minute.
slow-hosts-long:
  - name: steal
    duration: 150s
    faults:
      - &long {action: steal, stolen_share: 0.4, duration: 1m, at: 2s, nodes: [replica-17]}
      - {<<: *long, at: 6s, nodes: [replica-20]}
      - {<<: *long, at: 18s, nodes: [replica-9]}
      - {<<: *long, at: 22s, nodes: [replica-12]}
      - {<<: *long, at: 26s, nodes: [replica-15]}
      - {<<: *long, at: 30s, nodes: [replica-18]}
      - {<<: *long, at: 34s, nodes: [replica-21]}
      - {<<: *long, at: 42s, nodes: [replica-7]}
      - {<<: *long, at: 46s, nodes: [replica-10]}
      - {<<: *long, at: 50s, nodes: [replica-13]}
      - {<<: *long, at: 54s, nodes: [replica-16]}
      - {<<: *long, at: 58s, nodes: [replica-19]}
      - {<<: *long, at: 62s, nodes: [replica-22]}
      - {<<: *long, at: 70s, nodes: [replica-8]}
      - {<<: *long, at: 74s, nodes: [replica-11]}
      - {<<: *long, at: 78s, nodes: [replica-14]}
  - *rest
  - *rule-sets
  - *slow-burst
  - *slow-incompressible

small-hosts:
  - {name: cold-start, duration: 30s}
  - {name: burst, duration: 30s, load: *burst, min_accepted_share: 0.5}
  - {name: after-burst, duration: 15s}
  - {name: steady, duration: 110s, random_kills: true}
  - {name: checkpoint, duration: 150s}
  - {name: rule-set, duration: 20s, load: {rule_set_interval: 10s}}
  - name: emptying
    duration: 10s
    faults: [{action: kill, at: 7s, duration: 3s, empty: true, regions: [japan, singapore]}]
  - {name: rejoin-snapshot, duration: 3m}

# Twelve replicas keep their data and are away for 16 minutes, which exceeds the default log retention.
# They return when rejoin-behind starts. The last window exceeds the 5 minutes that an emptied replica may take.
full:
  - <<: *rule-sets
    faults: [{action: kill, duration: 983s, fraction: 0.02, regions: [us-east, us-west, europe, south-america]}]
  - {name: burst, duration: 30s, load: *burst, min_accepted_share: 0.5}
  - {name: after-burst, duration: 20s}
  - {name: steady, duration: 10m, random_kills: true}
  - {name: rule-set-warm, duration: 20s, load: {rule_set_interval: 10s}}
  - &full-leader-kill
    name: leader-kill
    duration: 15s
    faults: [{action: kill, at: 2s, duration: 5s, role: voter, only_if: leader}]
  - &full-outage
    name: outage
    duration: 22s
    faults: [{action: kill, at: 2s, duration: 20s, regions: [japan, singapore]}]
  - {name: rejoin-log, duration: 35s}
  - {name: burst-incompressible, duration: 15s, load: *incompressible-burst, min_accepted_share: 0.333}
  - {name: rest, duration: 8s}
  - {name: overload, duration: 15s, load: {changes_per_second: 30000}}
  - *rest
  - &full-emptying
    name: emptying
    duration: 3s
    faults: [{action: kill, duration: 3s, empty: true, regions: [japan, singapore]}]
  - {name: rejoin-snapshot, duration: 160s}
  - {name: rejoin-behind, duration: 100s}
  - &emptying-all
    name: emptying-all
    duration: 5s
    faults: [{action: kill, at: 2s, duration: 3s, empty: true, includes_fallback: true}]
  - {name: cold-start, duration: 6m}

# The windows of full that test the required figures, in half the time, for a --log-retention of 4m. The
# publications come first, because their --wait fails while a server is away. The first inserts, and the second replaces.
# As in full, every replica is emptied before the deadline of the earlier snapshots, so read their times in the report.
full-short:
  - {name: publication, duration: 50s, operations: [{kind: publish, keys: 143000}]}
  - {name: publication-again, duration: 55s, operations: [{kind: publish, keys: 143000}]}
  - name: steady
    duration: 160s
    random_kills: true
    faults: [{action: kill, duration: 395s, fraction: 0.02, regions: [us-east, us-west, europe, south-america]}]
  - *full-leader-kill
  - *full-outage
  - {name: rejoin-log, duration: 35s}
  - *full-emptying
  - {name: rejoin-snapshot, duration: 160s}
  - {name: rejoin-behind, duration: 50s}
  - *emptying-all
  - {name: cold-start, duration: 310s}

# The profiles with followers.

# The followers of a site prefer its first replica. Those of singapore, the first site, prefer replica-2.
sites:
  - {name: steady, duration: 30s}
  - name: upstream-kill
    duration: 15s
    faults: [{action: kill, at: 2s, duration: 4s, nodes: [replica-2]}]
  - name: scoped-empty
    duration: 10s
    faults: [{action: kill, at: 1s, duration: 1s, empty: true, role: scoped-follower}]
  - {name: burst, duration: 10s, load: *burst, min_accepted_share: 0.5}
  - name: emptying
    duration: 5s
    faults:
      - &empty-region {action: kill, at: 3s, duration: 2s, empty: true, regions: [singapore]}
      - {<<: *empty-region, role: follower}
      - {<<: *empty-region, role: scoped-follower}
      - {<<: *empty-region, role: remote-follower}
  - {name: cold-start, duration: 30s}

# The operations come before the kills, because their --wait fails while a server is away.
# A command's window outlasts it at full size, so that each window shows one step.
dense:
  - {name: steady, duration: 1m}
  - {name: status, duration: 10s, operations: [{kind: status}]}
  - {name: rollout, duration: 30s, operations: [{kind: rollout, keys: 1000}]}
  - {name: abort, duration: 35s, operations: [{kind: abort, keys: 10000}]}
  - {name: publication, duration: 2m, operations: [{kind: publish, keys: 143000}]}
  - name: leader-kill
    duration: 15s
    faults: [{action: kill, at: 2s, duration: 5s, role: voter, only_if: leader}]
  - name: churn
    duration: 50s
    faults:
      - {action: kill, at: 2s, duration: 5s, fraction: 0.02}
      - {action: kill, at: 2s, duration: 10s, fraction: 0.05, role: follower}
      - {action: kill, at: 15s, duration: 5s, fraction: 0.02, role: follower, empty: true}
      - {action: kill, at: 15s, duration: 5s, fraction: 0.05, role: scoped-follower, empty: true}

# Two hosts keep a third of their cores, for two checkpoints.
dense-starved:
  - {name: steady, duration: 1m}
  - name: starved
    duration: 2m
    faults: [{action: steal, duration: 2m, stolen_share: 0.667, regions: [japan, singapore]}]
  - {name: after, duration: 20s}

# The steady window is long enough to hold checkpoints, which cause most of the disk writes.
large-data:
  - {name: steady, duration: 10m}
  - *emptying-all
  - {name: cold-start, duration: 11m}

large-data-short:
  - {name: steady, duration: 40s}
  - *emptying-all
  - {name: cold-start, duration: 45s}
