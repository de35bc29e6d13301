- {name: steady, duration: 70s, random_kills: true}
- {name: rest, duration: 20s}
- name: outage
  duration: 22s
  faults: [{action: kill, at: 2s, duration: 20s, regions: [japan, singapore]}]
- {name: rejoin-log, duration: 20s}
- name: emptying
  duration: 3s
  faults: [{action: kill, duration: 3s, empty: true, regions: [japan, singapore]}]
- {name: rejoin-snapshot, duration: 130s}
