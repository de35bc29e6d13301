# Ten minutes at four times the rated load change as many keys as forty minutes at the rated load.
- name: outage
  duration: 10m
  load: {changes_per_second: 12000}
  faults:
    - {action: kill, duration: 10m2s, regions: [japan]}
    - {action: kill, duration: 10m2s, role: voter, regions: [europe]}
    - {action: kill, at: 7m30s, duration: 2m32s, regions: [singapore]}
- {name: rejoin, duration: 70s}
