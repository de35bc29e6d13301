- {name: steady, duration: 40s, random_kills: true}
- name: starved
  duration: 15s
  faults: [{action: starve, at: 1s, duration: 10s, fraction: 0.05}]
- {name: rule-set, duration: 20s, load: {rule_set_interval: 10s}}
- {name: burst, duration: 15s, load: {changes_per_second: 30000, small_changes: true}}
- {name: burst-incompressible, duration: 15s, load: {changes_per_second: 30000, small_changes: true, incompressible: true}}
