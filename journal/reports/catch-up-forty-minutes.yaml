- name: outage
  duration: 40m
  faults:
    - {action: kill, duration: 40m, role: voter, regions: [europe]}
    - {action: kill, duration: 40m, regions: [japan, singapore], count: 12}
- {name: return, duration: 3m}
