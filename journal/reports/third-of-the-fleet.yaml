- {name: steady, duration: 420s, random_kills: true}
- name: outage
  duration: 22s
  faults: [{action: kill, at: 2s, duration: 20s, regions: [japan, singapore]}]
- {name: rejoin-log, duration: 35s}
