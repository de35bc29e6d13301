package cluster

import (
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block"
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
	position block.Position
	time     time.Duration
}

// pendingRead is a linearizable read that started when minPosition had committed.
type pendingRead struct {
	round       uint64
	minPosition block.Position
}

// checkReads runs after every step of a process, and checks what it would tell a reader.
func (p *process) checkReads() {
	now := p.readClock()
	outdatedAt, isOutdated := p.store.history.replacedAt, p.store.history.isReplaced
	if commits := p.store.history.commits; p.store.head+1 < uint64(len(commits)) {
		outdatedAt, isOutdated = commits[p.store.head+1].time, true
	}
	if reported, isKnown := p.gossip.Staleness(now); isKnown && isOutdated && !p.config.skipsStalenessCheck {
		if actual := p.Now() - outdatedAt; reported < actual {
			p.failCheck(checkStaleness, "%s at block %d reports %v, actual %v", p.info.Name, p.store.head, reported,
				actual)
		}
	}
	if !p.readiness.isReady && p.getHeadCommit().leaderName != "" && p.gossip.IsCurrent(now) {
		p.becomeReady()
	}
}

func (p *process) recordSpooledBlock(position block.Position) {
	if !p.readiness.isReady {
		p.readiness.spooled = append(p.readiness.spooled, spooledBlock{position, p.Now()})
	}
}

func (p *process) becomeReady() {
	if !p.readiness.isInformed {
		p.failCheck(checkReadiness, "%s is ready, but no leader's confirmation can have reached it", p.info.Name)
	}
	for _, spooled := range p.readiness.spooled {
		age := p.Now() - spooled.time
		if spooled.position.Compare(p.getState().Position()) > 0 && age > maxReadyLag {
			p.failCheck(checkReadiness, "%s is ready at block %d, but received block %d %v ago", p.info.Name,
				p.store.head, spooled.position.Sequence, age)
		}
	}
	p.logger.Info("node is ready", "head", p.store.head)
	p.readiness.isReady, p.readiness.spooled = true, nil
}

func (v *voterDriver) startRead() {
	if round, err := v.core.RequestRead(v.readClock()); err == nil {
		v.reads = append(v.reads, pendingRead{round, v.history.getHead()})
		v.dispatchEffects()
	}
}

func (v *voterDriver) completeReads(confirmation *consensus.Confirmation) {
	for ; len(v.reads) > 0 && v.reads[0].round <= confirmation.Round; v.reads = v.reads[1:] {
		v.countEvent("linearizable reads")
		position := confirmation.Position
		if position.Compare(v.reads[0].minPosition) < 0 || !v.history.containsPosition(position) {
			v.failCheck(checkLinearizableRead, "%s read at block %d, expected a committed block from %d on",
				v.info.Name, position.Sequence, v.reads[0].minPosition.Sequence)
		}
	}
}
