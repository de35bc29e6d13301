package follower

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// The only upstream is a load balancer over two nodes, of which that of the stream pauses. Each of the next new
// connections also reaches the paused one, up to five.
func TestFollowerLeavesAPausedNodeBehindALoadBalancer(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		core := NewCore(func(block.Position) bool { return true })
		core.SetCandidates([]Candidate{{ID: "balancer"}})
		pausedAt := 5*time.Second + time.Duration(random.IntN(20))*simulationStep
		missCount, sessionCount := 1+random.IntN(6), 0
		timeouts := map[time.Duration]time.Duration{}
		for now := time.Second; sessionCount < 2; now += simulationStep {
			if now > pausedAt+2500*time.Millisecond {
				t.Fatalf("seed %d: there is no new stream %v after the pause", seed, now-pausedAt)
			} else if askedAt, isDue := timeouts[now]; isDue {
				core.HandlePoll(now, "balancer", askedAt, Status{}, errSimulated)
			}
			actions := core.Tick(now, Observation{Head: buildPosition(1), Silence: max(now-pausedAt, 0)})
			if actions.Connect != "" {
				if sessionCount++; sessionCount == 2 && len(actions.Polls) > 0 {
					t.Errorf("seed %d: a poll competes with the new stream for the connection that works", seed)
				}
			}
			for _, poll := range actions.Polls {
				if now < pausedAt && poll.NeedsNewConnection {
					t.Fatalf("seed %d: a poll of a healthy upstream needs a new connection", seed)
				} else if now >= pausedAt && missCount > 0 {
					missCount, timeouts[now+poll.Timeout] = missCount-1, now
					continue
				}
				core.HandlePoll(now, poll.ID, now, Status{Head: buildPosition(1), Staleness: new(time.Duration)}, nil)
			}
		}
	}
}

func TestFollowerOpensFewConnectionsToItsOnlyUpstreamWhileThatIsPaused(t *testing.T) {
	core := NewCore(func(block.Position) bool { return true })
	core.SetCandidates([]Candidate{{ID: "replica"}})
	const pausedAt = 5 * time.Second
	pollCount, timeouts := 0, map[time.Duration]time.Duration{}
	for now := time.Second; now < pausedAt+hedgeDuration; now += simulationStep {
		if askedAt, isDue := timeouts[now]; isDue {
			core.HandlePoll(now, "replica", askedAt, Status{}, errSimulated)
		}
		for _, poll := range core.Tick(now, Observation{Head: buildPosition(1), Silence: max(now-pausedAt, 0)}).Polls {
			if now < pausedAt {
				core.HandlePoll(now, poll.ID, now, Status{Head: buildPosition(1), Staleness: new(time.Duration)}, nil)
			} else {
				pollCount, timeouts[now+poll.Timeout] = pollCount+1, now
			}
		}
	}
	if pollCount > 8 {
		t.Errorf("the paused upstream got %d polls, expected at most 8", pollCount)
	}
}
