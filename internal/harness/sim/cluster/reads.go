package cluster

import (
	"time"

	"github.com/hulvane/epilog/internal/consensus"
)

// maxReadyLag is the freshness promise, with a margin for clock drift.
const maxReadyLag = 3*time.Second + 10*time.Millisecond

type readinessState struct {
	isReady bool
	// isInformed is set once a chain of gossip datagrams connects a leader's
	// confirmation to this process. The simulator tracks it outside the protocol.
	isInformed bool
	// spooled holds the live blocks that could not be applied, until isReady.
	spooled []spooledBlock
}

type spooledBlock struct {
	sequence uint64
	time     time.Duration
}

// pendingRead is a linearizable read that started when minSequence had committed.
type pendingRead struct{ round, minSequence uint64 }

// checkReads runs after every step of a process, and checks what it would tell a reader.
func (p *process) checkReads() {
	now := p.readClock()
	if reported, isKnown := p.gossip.Staleness(now); isKnown && p.store.head+1 < uint64(len(p.history.commits)) {
		if actual := p.Now() - p.history.commits[p.store.head+1].time; reported < actual {
			p.failCheck(checkStaleness, "%s at block %d reports %v, actual %v", p.info.Name, p.store.head, reported,
				actual)
		}
	}
	if !p.readiness.isReady && p.history.commits[p.store.head].leaderName != "" && p.gossip.IsCurrent(now) {
		p.becomeReady()
	}
}

func (p *process) recordSpooledBlock(sequence uint64) {
	if !p.readiness.isReady {
		p.readiness.spooled = append(p.readiness.spooled, spooledBlock{sequence, p.Now()})
	}
}

func (p *process) becomeReady() {
	if !p.readiness.isInformed {
		p.failCheck(checkReadiness, "%s is ready, but no leader's confirmation can have reached it", p.info.Name)
	}
	for _, spooled := range p.readiness.spooled {
		if age := p.Now() - spooled.time; spooled.sequence > p.store.head && age > maxReadyLag {
			p.failCheck(checkReadiness, "%s is ready at block %d, but received block %d %v ago", p.info.Name,
				p.store.head, spooled.sequence, age)
		}
	}
	p.logger.Info("node is ready", "head", p.store.head)
	p.readiness.isReady, p.readiness.spooled = true, nil
}

func (v *voterDriver) startRead() {
	if round, err := v.core.RequestRead(v.readClock()); err == nil {
		v.reads = append(v.reads, pendingRead{round, v.history.getHead().Sequence})
		v.dispatchEffects()
	}
}

func (v *voterDriver) completeReads(confirmation *consensus.Confirmation) {
	for ; len(v.reads) > 0 && v.reads[0].round <= confirmation.Round; v.reads = v.reads[1:] {
		v.countEvent("linearizable reads")
		position := confirmation.Position
		if position.Sequence < v.reads[0].minSequence || !v.history.containsPosition(position) {
			v.failCheck(checkLinearizableRead, "%s read at block %d, expected a committed block from %d on",
				v.info.Name, position.Sequence, v.reads[0].minSequence)
		}
	}
}
