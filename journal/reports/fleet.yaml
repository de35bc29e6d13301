- name: detour
  duration: 20s
  faults: [{action: cut, at: 2s, duration: 15s, regions: [singapore], from_regions: [us-east, us-west, europe]}]
- {name: rule-set, duration: 20s, load: {rule_set_interval: 8s}}
- name: outage
  duration: 1m
  faults: [{action: kill, duration: 1m, regions: [japan, singapore]}]
- {name: rejoin-log, duration: 40s}
- name: emptying
  duration: 3s
  faults: [{action: kill, duration: 3s, empty: true, regions: [japan, singapore]}]
- {name: rejoin-snapshot, duration: 100s}
- {name: steady, duration: 10m, random_kills: true}
- name: leader-kill
  duration: 10s
  faults: [{action: kill, at: 1s, duration: 4s, role: voter, only_if: leader}]
