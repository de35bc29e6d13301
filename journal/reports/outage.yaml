- {name: steady, duration: 11m, random_kills: true, faults: [
    {action: kill, duration: 40m, regions: [south-america], count: 1},
    {action: kill, duration: 40m, role: voter, regions: [europe]},
    {action: kill, duration: 41m40s, regions: [japan, singapore], count: 12}]}
- {name: outage, duration: 29m}
- {name: replica-and-voter, duration: 100s}
- {name: twelve-replicas, duration: 5m}
