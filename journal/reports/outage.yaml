- {name: steady, duration: 13m, random_kills: true, faults: [
    {action: kill, duration: 40m, regions: [europe], count: 1},
    {action: kill, duration: 40m, role: voter, regions: [europe]},
    {action: kill, duration: 41m20s, regions: [japan, singapore], count: 12}]}
- {name: outage, duration: 27m}
- {name: replica-and-voter, duration: 80s}
- {name: twelve-replicas, duration: 4m}
