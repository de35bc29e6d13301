- {name: steady, duration: 30s}
- name: emptying
  duration: 3s
  faults: [{action: kill, duration: 3s, empty: true, regions: [japan, singapore]}]
- {name: rejoin-snapshot, duration: 130s}
- name: outage
  duration: 21s
  faults: [{action: kill, at: 1s, duration: 20s, regions: [japan, singapore]}]
- {name: rejoin-log, duration: 10s}
