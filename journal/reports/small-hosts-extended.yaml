- {name: cold-start, duration: 30s}
- {name: burst, duration: 30s, load: {changes_per_second: 30000, small_changes: true}}
- {name: after-burst, duration: 15s}
- {name: steady, duration: 110s, random_kills: true}
- {name: checkpoint, duration: 150s}
- {name: rule-set, duration: 20s, load: {rule_set_interval: 10s}}
- name: emptying
  duration: 10s
  faults: [{action: kill, at: 7s, duration: 3s, empty: true, regions: [japan, singapore]}]
- {name: rejoin-snapshot, duration: 220s}
- {name: burst-incompressible, duration: 15s, load: {changes_per_second: 30000, small_changes: true, incompressible: true}}
- {name: rest, duration: 5s}
- {name: rule-set-incompressible, duration: 20s, load: {rule_set_interval: 10s, incompressible_rule_sets: true}}
- {name: overload, duration: 15s, load: {changes_per_second: 30000}}
- {name: rest, duration: 5s}
- {name: overload-incompressible, duration: 15s, load: {changes_per_second: 30000, incompressible: true}}
- {name: rest, duration: 5s}
- {name: leader-kill, duration: 15s, faults: [{action: kill, at: 3s, duration: 5s, role: voter, only_if: leader}]}
